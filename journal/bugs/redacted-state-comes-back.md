# Any server could undo a redaction from before our join

**Found by** an independent tester of the fixes, a model: `rooms/redacted_state_comes_back`. It came with [preferring the true copy](blank-copy-wins.md).

**How it showed.** A banned user's server sent the original of a redacted topic, and clients were shown it.

**Cause.** A join's answer has redacted events without their redactions, so they looked like withheld ones.

**Fix.** `blank_copies._may_be_redacted`: a blank state event stays blank if it was stored before a join of ours, or if its sender is banned.

**Cost.** What a join's server gave us blank is never mended. That server decides the state anyway.

**What stays.** After our join, an original whose redaction lies in an open gap is shown until that gap is filled, as it would be if it had come first.

**Test.** `test_what_was_redacted_before_our_join_is_not_given_back` in `tests/federation/test_joining_again.py`.
