# A message overtook its room key

**Found by** an independent tester, a model: `clients/room_key_overtaken`.

**How it showed.** With over 100 to-device messages waiting, a room message came a reply before its key, in both APIs.

**Cause.** To-device messages were paged, and rooms were not.

**Fix.** A reply that has rooms has every waiting message, even past sliding sync's `limit`. Replies without rooms are paged as before.

**Cost.** Such a reply can be 8 MiB larger.

**Past 8 MiB** a message could still come first (`message-overtakes-its-key`). Such a reply now has only the to-device messages, and leaves the rooms where the token had them.
That had lost at first, since a sync with `timeout=0` must show every acknowledged write. But a reply that leaves out to-device messages already does not, and the next comes at once.
A reply without a bound lost, as any sender could make it too large for a client. The rooms are read in vain once for each 8 MiB.

**Towards other servers** a message went ahead of its keys once their shard had been down for a minute. It now waits for as long as the shard is down, which deletes that timer.
The cost is that of any shard which stays down: what waits fills the outbound logs in the end.

**Test.** `tests/client/test_news_that_a_token_passed.py`, `tests/client/test_keys_come_before_rooms.py` and `tests/federation/test_keys_from_another_shard.py`.
