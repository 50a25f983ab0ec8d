# Sliding sync missed an active room

**Found by** an independent tester, a model: `clients/sliding_misses_active_room`.

**How it showed.** Two rooms of one shard, both outside the window, got a message at once. One never came.

**Cause.** The first sent the connection to the shard. The answer moved the token past the second, but said nothing of it, as it was out of view. The lists were
sorted again only for rooms that an answer named.

**Fix.** Every room of a shard that has answered is compared with the order.

**Cost.** A comparison for each such room.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
