# A message overtook its room key

**Found by** an independent tester, a model: `clients/room_key_overtaken`.

**How it showed.** With over 100 to-device messages waiting, a room message came a reply before its key, in both APIs.

**Cause.** To-device messages were paged, and rooms were not.

**Fix.** A reply that has rooms has every waiting message, even past sliding sync's `limit`. Replies without rooms are paged as before.

**Cost.** Such a reply can be 8 MiB larger.

**What lost.** Holding the rooms back: a sync with `timeout=0` must show every acknowledged write. **What remains.** A device with over 8 MiB waiting, some ten
thousand keys, can still get a message first.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
