# Pins held up an age limit, and padded pins added up

**Found by** the author and a tester of [the refusal of cuts](a-cut-that-grew-the-disk.md), both models. The first was a regression from it.

**How they showed.** A member who pinned 1.5 MB kept every message of the room past its `--keep`. And a small cut was judged by the length of what it freed, so messages that pack to nothing let 200 kB of pins a room be copied for free.

**Cause.** A cut copied what stays into the engine, where it takes 2.5 times as much. The refusal only hid that.

**Fix.** From level 7 more than 4 kB of such bodies go into a sealed table, so a cut does not grow the disk. They count as their room's growth. A cut on the operator's order is never refused. It is made in steps that each copy a hundredth of the budget, and free the originals.

| Option | Verdict |
|---|---|
| Leave the bodies where they are | They would pass for messages in the survey, so all rooms would pay |
| Let the governor make such cuts too | A room that was then frozen would not thaw when it was unpinned, as only its next cut frees the copies |
| Allow an ordered cut if the disk has room | A full server, which is the usual state, would still refuse |
| Measure what a small cut frees | It reads the padding again at each review, and mends only the second bug |

**Cost.** A large ordered cut leaves several checkpoints.

**Test.** The last four in `tests/budget/test_cuts_that_would_grow.py`. Two of them were expected failures.
