# A clock that was ahead for seconds stopped a room's cuts

**Found by** an independent tester, a model: `clock_blip_stops_cuts` and `one_nodes_clock_stops_cuts`.

**How it showed.** A clock was a year ahead for five seconds. A room that took a message meanwhile ignored its `--keep`, and was frozen instead of cut.

**Cause.** An event is stamped with the latest time that it may be, and never earlier than the one before. So one false stamp passed to all later events.

**Fix.** From level 7 a job stamps such events again, with the present time. That repairs rooms that are stuck already. A time that the shard once believed is taken back only by a step that undoes a jump: a clock that stays behind would otherwise erase the ages of all history. The dates of checkpoints, snapshots and dropped ranges now count as due when they lie far ahead.

**Options that lost.** Stamping by the shard's own clock while a step is in doubt dates messages too early after a long stop, and a purge by date would take them. Closing the window in which one node's step is unnoticed does nothing for a single node.

**Test.** The last three in `tests/cluster/test_wrong_clocks.py`. The first was seen to fail without the fix.
