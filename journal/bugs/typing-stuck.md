# Typing stuck after a room returned, and after a failover

**Found by** an independent tester, a model: `clients/sliding_typing_stuck_on_return`, `clients/typing_stuck_after_failover`.

**How it showed.** A user stayed shown as typing, in a room that had come back into a sliding window, or whose node had died.

**Cause.** A room that is sent whole said nothing if nobody typed. And a new owner's "nobody types" took its position when first used, which could be after a
front's follow had fixed what it had missed.

**Fix.** A reader who has a token is always told who types in a room that is sent whole. The position is taken before the first follower starts.

**Cost.** An empty `m.typing` with each newly joined room.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
