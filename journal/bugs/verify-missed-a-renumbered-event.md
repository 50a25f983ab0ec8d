# Verify called a room damaged while a gap closed

**Seen.** `cairn verify` said that a sound room "lacks the body of event 68", and marked it as damaged. With random rooms whose steps ran inside the check's pauses, that came 13 times in 967 checks.

**Cause.** The check reads a page of the timeline, and then each event of it, without the room's lock. A correction that takes a rejected state event after all stores it under a new number, and empties the old one.

**Fix.** A fault is confirmed under the lock. It is dropped only if the number has been given up and its row has left the timeline. None came in 2,438 checks after that.

**Test.** `tests/rooms/test_verifying_states.py`.
