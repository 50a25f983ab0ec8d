# A message that closely followed a join was never pushed

**Found by** an independent tester, a model: `greeting_is_never_pushed`.

**Cause.** A pusher searched a room from its token's position for the whole shard. Another room could move that past the message before the member's shard had heard of the join.

**Fix.** A room whose membership is new to the token is searched from that membership.

**Test.** `tests/accounts/test_push_after_a_late_join.py`.
