# A restore gave a reopened account its former holder's rooms

**Found by** a developer, a model, as what [the carrying of credentials](an-earlier-restore-revived-credentials.md) left.

**How it showed.** An account with no account data was closed, and reopened for someone else. After `cairn restore --at` an earlier backup, the new password opened the old rooms.

**Cause.** Nothing recorded a closing that was undone.

**Fix.** From level 7 each reopening is counted, and an account whose count differs between the two backups is restored as closed.
For a backup of level 6 the count says too little. An account with account data still shows a closing by its loss. One with none, that has lost all its devices and gained a password or sign-on link, leaves the rooms that it had left by the newer backup.

| Option that lost, both reasoned | Why |
|---|---|
| A field in the account's row | 0.6.0 drops it when it rewrites the row |
| Close the doubtful accounts too | That deletes the key backups of members who only changed a password |

**A regression,** found by a tester of fixes, a model. At first every account without its old password was doubted. So bots and a bridge's users left the rooms of a mistaken shutdown again. An account with no new way in has no new holder, and is now spared.

**Cost.** Such a doubtful member may have to be invited again to a room that the restore was meant to give back. The leave takes some seconds after the start, as it does after a reopening on a running server.

**Tests.** The last two in `tests/backup/test_an_earlier_backup_gets_newer_credentials.py`. The first includes the former expected failure.
