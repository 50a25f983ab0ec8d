# A front that missed a cut went on counting its messages

**Found by** a developer, a model, as a limit of [an earlier fix](compacted-mentions-still-counted.md).

**How it showed.** On three nodes, a front was paused while the room's worker was killed and the room compacted. After one more message its device was told of 11 unread, and a new device of 1.

**Cause.** A cut was pushed only to the fronts that followed the room just then. And in a twin, a count of zero was never doubted, so compacted messages that were still in the front's tail were added to it.

**Fix.** A follower's first update names the room's cut. If that is not the one that the front knows, older counts are asked of the shard again. So is a zero, if the tail has events between it and the cut.

**Option that lost.** Counting again after every failover would send every device with something unread to the new owner at once.

**Cost.** Every cut takes a position.

**Test.** `tests/client/test_counts_across_a_cut.py`. Its first two fail without the fix. The case on three nodes then gave 1 and 1.
