# A restore made clients discard their encryption keys

**Found by** an independent tester of backups, a model: `backup/restore_signs_out_refreshing_clients`.

**How it showed.** A client that had refreshed its token or signed in since the backup got `soft_logout: false`.

**Cause.** A token that the restore had lost looked like one that was signed out.

**Fix.** A token ends in the time at which it was made. An unknown one from between the backup and the last restore gets a soft logout, also from `/refresh`.
The date grants nothing, so it needs no proof.

**Cost.** Tokens are 14 characters longer. Earlier ones still work, but have no date. Those members sign in again. A session that both began and ended in the lost time also gets a soft logout.

**A twin,** found by an independent tester of the operator's tools, a model (`operations/old_tokens_hard_logout_after_restore`): after the restore of an earlier release's backup, no lost token had a date.
Such a restore now softens every unknown token that has none, so the real logouts of those tokens are soft too.

**A second restore forgot the first,** found by an independent tester of the operator's tools, a model (`second_restore_hard_logout`): a shard kept only its last restore, so a device that stayed offline over both got a hard logout.
Each restore now adds a row (table 248), and an unknown token is compared with all of them. That costs a second call for each unknown token on a restored server.

**An option that lost.** Softening every unknown token would soften real logouts.

**Test.** `tests/backup/test_what_a_restore_lost.py`.
