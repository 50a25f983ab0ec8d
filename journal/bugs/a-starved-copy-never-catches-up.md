# A starved copy never catches up

K36, seen in [eleven seeds](../runs-under-faults.md), and reproduced by a developer, a model. The hold that is described here has since been [replaced by a refusal](../refusing-a-slow-cutover.md), with its tests.

`python -m sim.promises local --seed 40 --nodes 3 --everyday 50 --no-write-off --fault move+processes` ran on four cores, which an overloaded cluster shared. `cairn move start` had not returned after 300 s.
This time its status was read in the last minute and a half. The copy was not stuck: it followed the old cluster from 17 to 27 MB, between 4 and 30 s behind, with 46 to 48 of 48 shards verified.
It named no problem, and mostly said "about 1 second left".

**Cause.** The command returns when every shard is verified and under 3 s behind, at one moment. Without the CPU for that, the moment never comes.
No fault is needed: a standby whose shard worker has a fortieth of a core does the same under 96 writers. Under 12 it passed the test. Once the worker had its core back, the command returned by itself.

**The silence is fixed.** `start` and `status` name a copy that is 3 s or more behind, and give no time left for it. That alone missed the starved standby, some of whose shards never caught up once.
So they also name a first pass that runs at under a tenth of its rate. `tests/move/test_a_lagging_copy_is_named.py` failed without this.

**What it waited for.** An independent checker, a model, met it again with seed 301: two clusters of five nodes on four cores. Its logs said nothing, so the trial was repeated with each mirror's stack logged.
The median shard was 2 s behind and the worst 10 to 40 s, for minutes, with no trend and a few hundred kB to go. Nearly all the time went in calls to the old cluster's fronts, at up to 10 s each.
The lag is the age of the last complete look, so it measured those calls and not a backlog. A shard that fell behind a snapshot meanwhile was restored and verified again.

**The wait is fixed for a copy that keeps pace.** The commands go on once a verified copy is under 30 s behind, and is so again 30 s later. That alone only moves the failure to the cutover, which gives up after 30 s.
So from 4 s into a cutover, each old front holds new writes while the new cluster says that its copy is within reach and meets no obstacle. The seal still needs a lag under 3 s, and the proof is unchanged.
Seed 301 then passed, once. The copy took about 100 s, and writes stood still for about 13 s. The longest wait was 53 s of the 60 allowed, for peers' events, which had been 25 to 50 s late before the cutover.

**Options that lost.** A longer seal: no shard can be verified under one, as it has no owner. Slowing writes during the copy: a standby could then hold up a live server for ever. Measuring bytes left: they are known only as of the last look.

**Cost.** A cutover or rehearsal can hold writes for 26 s before its seal, and still fail.

**Still open.** The standby with a fortieth of a core never finishes its first pass. The events that were once taken in 169 s late were not looked for.

**Tests.** `tests/move/test_a_trailing_copy_is_cut_over.py`. Without the fix `start` did not return in 300 s, and without the hold the cutover gave up. `tests/known_bugs/move/test_starved_copy_never_catches_up.py` shows the rest.

**The fault tests on four cores.** `tests/move/test_move_faults.py` passed two at a time, in up to 76 s each. Four at a time, which is 24 nodes, two failed and two were stopped after 210 s.
The two old clusters of the failed tests never became ready, so no move had begun. In one, workers took over a minute to start and were then declared dead. No stall was seen, but none was ruled out. An earlier timeout there left no logs.

**A regression,** found by a tester of the fix, a model. The hold took preflights for writes, so browsers could not read either. They now pass (`test_a_browser_can_read_while_writes_are_held`). Sliding sync still waits with the writes, which the manual says.
