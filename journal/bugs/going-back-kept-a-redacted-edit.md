# Going back to 0.6.0 kept a redacted message's edits

**Found by** a tester, a model: `rollback_keeps_redacted_edit`.

**How it showed.** 0.7.0 opened a shard, 0.6.0 took it back and redacted an expired message, and its edit stayed in `/relations` after finalizing.

**Cause.** The migration that hides such edits ran once, while 0.6.0 could still write what it mends.

**Fix.** The same step runs again at level 7, as migration 180.

**Test.** `tests/rooms/test_edits_of_redacted_messages.py`.
