# Refused uploads stayed in memory for half an hour

**Found by** a developer, when the `abuse` scenario passed a node's cap of 1,500 MB in two runs of three on four cores.

**How it showed.** Under that scenario's abusers alone, a single node's front grew to 1.9 GB in a minute, and its shard worker to 0.6 GB. Most of it was chunks of files that had got a 429.

**Cause.** An error refers to the frames that it passed. One of those held the error, or the future that had it, so every refused call was a cycle with its body in it.
Workers set new objects aside unseen, and collect them when the *count* of small blocks has doubled, or every half hour. A few large buffers do not move that count.

**Fix.** The call, the shard and `SharedWork` let go of the error. For cycles that remain, the collector also weighs the bytes that `malloc` has given out, every 10 s, and collects past 256 MiB or twice what the last collection left.
The same front now stays near 360 MB for 200 s. The scenario passed, with a peak of 1,116 MB where it had 1,341 or more.

**Cost.** A full collection, of up to half a second, each time those bytes double. Before glibc 2.33 they cannot be read, and only the three cycles are mended.

**Option that lost.** The resident size does not always fall after a collection, so a limit that follows it would rise for ever.

**Tests.** `tests/cluster/test_refused_calls.py`, and the last in `tests/node/test_garbage.py`, seen to fail without the fix.
