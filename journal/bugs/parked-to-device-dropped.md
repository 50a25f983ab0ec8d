# Messages for an absent server were acknowledged and dropped

`federation/k3_parked_to_device_dropped` (K3), found by the project's own papers, and reproduced by an independent federation tester, a model.

**How it showed.** 700 messages got a 200 while their server was written off, and 20 to 45 arrived.

**Cause.** Only the outbound log was asked for room, and parking empties the log. The oldest parked messages then went to make room.

**Fix.** Nothing parked is dropped for room. `/sendToDevice` first asks each server's shard whether this member may have more waiting there. It queues the parts that may, remembers each, and answers 429 for the rest, so a repeat sends nothing twice.

**Cost.** One more round of calls for each request that reaches other servers. What was in the log when a server is written off can take the class past its share.

**What remains.** After 30 days of absence they are dropped once the class is crowded on their shard, or servers that are gone for good would fill the share, and members would be refused for ever.
At first they went at that age whatever the space: see `test_a_key_outlasts_30_days_until_space_is_short`, which fails without the change.

**Tests replaced.** Two asserted that a flood's oldest messages are dropped.

**Test.** `test_a_member_who_floods_absent_servers_is_refused_and_nothing_is_lost` and the next in `tests/federation/test_outbound_log.py`, and the second in `tests/federation/test_refused_items.py`.
