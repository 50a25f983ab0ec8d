# What an answer had read became unread again

**Found by** an independent tester, a model: `clients/answered_mention_comes_back`, `clients/redacted_answer_unreads_room`.

**How it showed.** A mention that the user had answered was unread again once the answer was 200 events back, or was redacted.

**Cause.** That a user had spoken was worked out from the room's newest events, and never stored.

**Fix.** Each local message stores its position for its sender and thread, for their last 100 threads.

**Cost.** A new table, and one small write for each local message. Messages from before the upgrade count as they did.

**Test.** `tests/client/test_unread_counts.py`.
