# Compacted mentions still counted as unread

**Found by** an independent tester of clients, a model.

**How it showed.** After a compaction, both counts were up to three too high until the member read the room. A device that kept syncing went on with its whole old count, unlike a new one.

**Cause.** A stored mention counted if its body could be read, and a cut keeps the last few bodies for other servers. And a front adds to a device's counts from the room's tail, which heard nothing of cuts.

**Fix.** Stored mentions count only after the cut. A cut is pushed to the fronts with a position of its own, and a count from before that is asked of the shard again, unless it is zero.

**Cost.** One more count for each syncing device with something unread, at each cut.

**What it does not promise.** The lower count may reach a device only with the room's next news. A front that had lost its feed at the cut [was mended later](a-front-missed-a-cut.md).

**Option that lost.** Pushing a fresh start would empty the tail, and send slow readers to the shard for messages that it no longer has.

**Test.** `test_compacted_mentions_stop_counting_on_every_device` in `tests/client/test_unread_counts.py`, which failed without the fix.
