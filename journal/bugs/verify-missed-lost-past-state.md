# `cairn verify` passed a room that had lost past state

**Found by** a developer, a model, who [damaged rooms row by row](../upkeep-at-full-size.md).

**How it showed.** With the rows of superseded state deleted, the room passed.

**Cause.** Looking each value up takes a read of every sealed run, so none was.

**Fix.** The same facts are stored a second time, as changes by version. Verify replays those, and compares a sum of hashes with that of one scan of the superseded rows.

**Cost.** Two more scans for each room, and four bytes of memory for each state event. It was not timed.

**What stayed** was [fixed later](verify-passed-a-wrong-state.md). The state that an event's record names, and a fork's, are stored once. Checking them means resolving the room again, which compaction can make impossible.

**Test.** `tests/rooms/test_verifying_past_state.py`, whose first case was the expected failure.
