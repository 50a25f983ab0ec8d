# A restore freed the names of lost accounts

**Found by** an independent tester of backups, a model: `backup/restore_frees_members_names`.

**How it showed.** Someone registered the name of an account that was newer than the backup, and had its private rooms, their history and its power.

**Cause.** Catching up brought back the lost member's joins, and registration looked only for an account.

**Fix.** On a restored server, a name that a room lists is refused (`services/accounts/lost_names.py`). While any room has yet to catch up, no name is
known to be free, so registration waits and then gets a 429. That covers open, token and shared-secret registration. An admin can create any account, which is how its owner gets it back.

**Cost.** A room whose peers are all away closes registration for up to a day after a restore. Afterwards each registration asks every shard,
and a name that was invited before it was registered needs an admin.

**What stays.** A room that was first shared after the backup, or whose peers were away for that day, is not asked, so a name that only it lists is free.

**An option that lost.** Counting every membership: any server could reserve names by inviting them.

**Test.** `tests/backup/test_what_a_restore_lost.py`.
