# Grandparents burst the budget

**Found by** a tester, a model: `grandparents_burst_budget`.

**How it showed.** A remote member's last message cited 19 short ones, each of which cited 19 large ones. A cut copied 22 MB into the engine. The disk passed the budget of 30 MB, and a quiet room lost most of its history.

**Cause.** A cut keeps two generations behind each extremity, which can be 420 bodies. The test of whether a cut pays took those for a few.

**Fix.** Beyond the newest 256 KiB, which is more than a plain line leaves, they are weighed like pins (`worth._wide_ancestry`). So a cut for space waits until it pays, and the room pays meanwhile. An ordered cut is made in steps, and packs them. An extremity can also come after the weighing, so from level 7 any cut packs what it keeps beyond that size.

**What lost.** Weighing all of them. Each cut of a room of large messages would have used up the day's allowance for unpaid copies, though it lets go of as much as it keeps.

**The cost.** Each weighing reads about 70 more records. A sender who keeps this up gets the room frozen, as with a flood.

**Tests.** `test_the_grandparents_of_an_extremity_count_too`, and the one after it.
