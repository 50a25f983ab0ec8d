# A restarted front kept its dead joins

**Found by** CI, once, in `test_every_promise_holds[aimed]`: one join waited 83.5 s. The trial of old disks in the same run had one of 58.6 s, against 60.

**How it showed.** The trial joins rooms in which one server shows us nothing, which takes 8 s by design. Each time a fault killed the join's front, the client's next try waited 20 s before it began. Three faults came about 25 s apart, so the join never got its 8 s.

**Cause.** A join under way names its front, and lapses after 5 s if the cluster no longer lists that front. A front that starts again has the same name, so its dead joins looked alive for their whole 20 s.

**Fix.** A front that starts disowns the joins in its name. One that it has begun meanwhile is its own again at the next renewal, so the two cannot race. This waits for level 7, as it is a new call.

**Wrong guess.** That the join waited its 8 s twice, for two pages of state. A timed join showed one wait.

**Options that lost.** A new name for each life of a front: names also order the duties, and both would be listed for a while. Dropping the check of the name: a slow renewal would then displace a living join.

**The check was wrong too.** A fault that takes a majority allows 60 s plus its own length. A wait that outlasted it was judged whole against the next fault's bare 60 s, so that a wait which the first fault allowed failed the second. Now the part of a wait for which an earlier fault kept a majority away is added to the limit. One minute still covers all the faults that a wait meets. The 83.5 s would have had a limit of 87 s, so the check alone would not have ended the flake. A second reader, a model, found that the first version also carried over faults with no victims, such as clock jumps. Those no longer count. With the fix, the longest wait in four runs on overloaded cores was 30 s.

**Tests.** `test_so_does_the_join_of_a_front_that_has_started_again`, and `tests/faults/test_timing.py`.
