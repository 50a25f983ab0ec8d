# A restore to an earlier day revived old credentials

**Found by** a reviewer of the manual's limits, a model. Their proofs assumed that nothing newer survives.

**How it showed.** A password was changed between two backups. After `cairn restore --at` the first, the old one signed in.

**Cause.** The newer backups in the same directory were never read.

**Fix.** The restore opens each shard of both backups, and adds records that make the earlier one's accounts, devices, keys, key backups, sign-on links and registration tokens the newer one's (`backup/carrying.py`). So they hold before any shard opens.
What needs a running shard follows in a job (`accounts/carried.py`): a closed account leaves its rooms, and secret storage is written. The newer signing keys and known servers come along too.

The newer backup must follow from the earlier: after a rollback, the last one written has the *older* passwords. Eras, position tags and the recorded restores decide that. One that fails, or is damaged, is named, and the next is tried.

| Option that lost, all reasoned | Why |
|---|---|
| Replay the changes through the admin API after the start | The old password would work until then |
| Carry only passwords and closures | New devices are signed by the new cross-signing key, whose private half is in secret storage, beside the key backup's. Any part alone is inconsistent |
| No way to opt out | A mistaken deactivation or a stolen admin account is a reason to go back. That is `--old-credentials` |

**A wrong guess.** I took eras for proof of descent. A change of password takes no position, so a backup from after a restore to just before one passed for its descendant. The second test showed it.

**A regression,** found by a tester of fixes, a model. The job wrote all of a member's secrets in one step. With 6.7 MB of them it closed the shard again and again, and the server never served. It now pauses before each, and the last test has that case.

**Another,** by the same tester. An account that was closed, and reopened for someone else, gave the new password the old holder's rooms. A new erasure, or account data that has gone, now shows such a closing, and the account is restored as closed.
With neither sign, nothing records it. That was [fixed later](a-reopened-account-inherited-rooms.md), as was [passing over a newer backup](a-passed-over-backup-revived-credentials.md).

**Cost.** Such a restore opens every shard twice more, and holds the changed rows in memory.

**Test.** `tests/backup/test_an_earlier_backup_gets_newer_credentials.py`, which includes the former expected failure.
