# After a restart, a message reached another server before its room key

**Found by** an independent federation tester, a model: `federation/message_overtakes_key_after_restart`.

**How it showed.** Twelve members each sent a key and then a message while a peer was briefly away. After a restart, two messages came a transaction ahead of their keys.

**Cause.** The key is in the outbound log of the member's shard, and the message in that of the room's. Their only order was that in which a sender happened to read the two.

**Fix.** When a message comes, the sender asks its author's shard for the number of its last EDU, and holds that room's rows until it has read so far (`federation/send/front/key_order.py`).
The question is asked after the message was committed, so the answer covers every key that was acknowledged before it, whatever has failed. A catch-up does the same for all shards, after it has read the tips.

**Twins covered.** A change of lanes, a failover of the member's shard alone, a slow link to it, and a full window.

**Cost.** A member's message leaves one call later, and up to 50 ms later on a busy server. Each sender asks each shard at most 20 times a second. Pushes have one more field.
[One question now covers a worker](../sending-from-every-node.md), and waits longer on a busy server.
While a member's shard is down, the rooms in which they have just spoken send nothing, and catch-ups wait. The rooms once went on without the keys after a minute. [They now wait](a-message-overtook-its-room-key.md).

**Options that lost.** Asking only after a restart or a failover: a sender learns of a failover later than a client can. Holding the room's whole log: two shards could wait for each other.

**Test.** `tests/federation/test_keys_from_another_shard.py`, seen to fail with the wait taken out.
