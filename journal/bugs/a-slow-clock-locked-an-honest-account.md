# On a restored server, a slow clock locked an honest account

**Found by** an independent tester of these fixes, a model: `review/slow_clock_locks_honest_account`. It came with [the lock on lost names](a-restore-freed-members-names.md), and was never released.

**How it showed.** A member registered after a restore, and made a room while the clock was an hour behind. Their password and devices were gone.

**Cause.** Any member event of ours that was dated before the restore passed for one from the lost time.

**Fix.** The signature decides. An event counts only if it has come back signed, and by no key from since the restore.

**Cost.** A server that an earlier release restored has no such key, so it locks nobody. It still refuses the names that its rooms list.

**Test.** The last in `tests/backup/test_restores_and_wrong_clocks.py`, seen to fail without the fix.
