# A thread's count kept a reply that was redacted behind a cut

**Found by** a tester, a model.

**Cause.** The count outlasts a cut with its root, but the index that says which thread a reply is in does not.

**Fix.** A cut leaves a row for each reply in a thread that outlasts it, until the anchor horizon. A redaction takes the row and lowers the count, once. A bundle notes its first reply, so a count that began again is not lowered for an older one.

**Option that lost.** A row for every reply, written when it comes, would be kept for the many threads that go whole.

**What cannot be repaired.** Replies that were cut before level 7, and those past the horizon, where an ID says nothing.

**Test.** `tests/client/test_threads_over_time.py`, the last.
