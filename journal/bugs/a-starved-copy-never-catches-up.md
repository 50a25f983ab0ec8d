# A starved copy never catches up

K36, seen in [eleven seeds](../runs-under-faults.md), and reproduced by a developer, a model. **It is open.**

`python -m sim.promises local --seed 40 --nodes 3 --everyday 50 --no-write-off --fault move+processes` ran on four cores, which an overloaded cluster shared. `cairn move start` had not returned after 300 s.
This time its status was read in the last minute and a half. The copy was not stuck: it followed the old cluster from 17 to 27 MB, between 4 and 30 s behind, with 46 to 48 of 48 shards verified.
It named no problem, and mostly said "about 1 second left".

**Cause.** The command returns when every shard is verified and under 3 s behind, at one moment. Without the CPU for that, the moment never comes.
No fault is needed: a standby whose shard worker has a fortieth of a core does the same under 96 writers. Under 12 it passed the test. Once the worker had its core back, the command returned by itself.

**The silence is fixed.** `start` and `status` name a copy that is 3 s or more behind, and give no time left for it. That alone missed the starved standby, some of whose shards never caught up once.
So they also name a first pass that runs at under a tenth of its rate. `tests/move/test_a_lagging_copy_is_named.py` failed without this.

**The wait is not.** Returning earlier would only move the wait into the cutover, whose proof has 10 s. Slowing the old cluster's writes until the copy gains would end it, but then a standby could hold up a live server.
The events that were once taken in 169 s late were not looked for, as the trial ended with the command.

**Test.** `tests/known_bugs/move/test_starved_copy_never_catches_up.py`.
