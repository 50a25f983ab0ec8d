# Past the anchor horizon, `/event` gave a server no checkpoint

`known/k56_expired_event_has_no_checkpoint` and K56, shown by an independent tester of the known bugs, a model. **Fixed in part.**

**How it showed.** The signed answer said `unknown_or_expired`, and nothing else.

**Cause.** The request names no room, and only the anchor led from the ID to one.

**Fix.** The answer has `checkpoints`: the latest of each room that the asker is in and in which anchors have expired. Past 32 it says `limited`, and the asker can fetch any room's chain.

**Cost.** A second call to every shard, and up to 33 signatures, for an ID that no shard knows.

**What stays open.** The answer cannot say which room it was, or that the event ever existed. An ID is a hash, so that takes some bits for every event for ever, and those bits are the anchors that the budget has had to drop.
`tests/known_bugs/known/test_expired_event_looks_unknown.py` shows it.

**Test.** `test_a_request_that_names_no_room_gets_the_shared_rooms_checkpoints` in `tests/federation/test_past_the_horizon.py`. It fails without the fix.

**Since 0.6.0,** what stayed open here is [fixed or a stated limit](../state-on-a-peers-word.md).
