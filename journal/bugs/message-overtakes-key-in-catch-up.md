# A message overtook its key while a server was caught up

`federation/message_overtakes_key_in_catch_up`, found by an independent federation tester, a model.

**How it showed.** A key and then a message were sent while a returning server took its first transaction. The message arrived a transaction ahead of the key.

**Cause.** A catch-up reads the rooms' present tips, and sent only the EDUs that were parked. Newer ones waited in the queue until it ended.

**Fix.** After it has read the tips, it sends the queued EDUs too, behind the parked ones and before the events.

A key whose own shard had not yet pushed it to the sender was [another bug](message-overtakes-key-after-restart.md).

**Test.** The first in `tests/federation/test_order_of_keys.py`.
