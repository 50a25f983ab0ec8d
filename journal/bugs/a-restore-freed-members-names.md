# A restore freed the names of lost accounts

**Found by** an independent tester of backups, a model: `backup/restore_frees_members_names`. A reviewer of the first fix, a model, found the names that it still left free.

**How it showed.** Someone registered the name of an account that was newer than the backup, and had its private rooms, their history and its power.

**Cause.** Catching up brought back the lost member's joins, and registration looked only for an account.

**The first fix** refused a name that a room lists, and closed registration until every room had caught up. That cannot be enough. A room that was first shared after the backup is unknown to us, and
a peer refuses to say what we missed once the members that we know of have left. Meanwhile one room whose peers were dead closed registration for a day.

**Fix.** The guard is now where such a room comes back, whenever that is (`accounts/lost_names.py`). Each member event of ours from before the restore, once stored, tells its sender's shard. If there is no such account, the name
is refused from then on (table 216). If somebody has registered it since the restore, that account is locked: its tokens end and its password is void, until an admin sets one. A join through another server
stores such events, and waits for the lock, before the room can be read. Only events that we signed count, so no server can lock an account. An admin can create any account, which is how its owner gets it back.

**Cost.** Registration is closed while rooms catch up, for at most an hour. On a restored server it asks every shard, and a name that was invited before it was registered needs an admin.
An owner who registers their own name again is locked too, as they cannot be told from a stranger. When a room catches up by itself, the lock lands one commit after the room's.

**What the account kept,** found by a reviewer, a model. The owner inherited the stranger's ignore list, push rules, secret storage, key backups and profile. The admin's `reset_password` with `"keep_data": false` empties them before it unlocks.
The lock itself deletes none of that, as the holder may be the owner: `"keep_data": true` is the admin's word for that, and keeps it. For the same reason the locked tokens get a soft logout (table 247), where a hard one made the client discard its room keys.
Rooms that the holder joined, and its uploads, stay with the account.

**Invites show a name too** (`services/membership/front/lost_invitees.py`). We countersign a remote invite only for an account that exists, so one with our signature from before the restore is proof that no other server can make.
A join through another server verifies those in the room's state before it stores them. A stranger who uses a lost invite is thus locked before they can read, though the room has by then taken the join. Catching up does not look for them.

**What stays.** Synapse keeps the stranger's cross-signing key until the owner publishes one, as the protocol can replace such a key but not withdraw it (`tests/known_bugs/backup/test_peer_keeps_a_strangers_identity.py`).
A made-up key in its place would be as wrong. Invites to the lost account, pending or later, go to whoever has the name, until a room shows it. No server can list the names that we lost, and one that it does not know looks like one that never was.

**Options that lost.** Counting every membership, or locking on an old invite that we did not sign: any server could reserve names, or lock accounts, by inviting them. Closing registration until the operator opens it: they do not know the names either.

**Tests.** `tests/backup/test_what_a_restore_lost.py` and `test_names_that_a_restore_lost.py`, which was seen to fail without the lock, and without the soft logout. The expected failure for the rest is `tests/known_bugs/backup/test_lost_name_brings_its_invites.py`.
