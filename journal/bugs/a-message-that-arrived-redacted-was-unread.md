# A message that arrived redacted counted as unread

**Found by** an independent tester of these fixes, a model: `early_redaction_counts_live`.

**How it showed.** If its redaction came first, a message counted on a device that was syncing, and not on a new one.

**Cause.** A shard's count passes over redacted events. A front's went by the event's type.

**Fix.** An event that is already redacted is silent, by anyone's rules. It costs nothing.

**Test.** `tests/federation/test_a_redaction_that_comes_first.py`, which was seen to fail without the fix.
