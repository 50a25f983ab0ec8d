# History that had been spared was cut after all

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** After a cut by hand, history grew back to its earlier size and lost 38%. With the record of kept room ignored, as 0.6.0 ignores it, history lost 4%.

**Cause.** Kept room was at most what history needed at each reading, so it only ever fell. And it existed only in a row that 0.6.0 does not read.

**Fix.** Room that is on record stays until the terms give as much, or the operator consents. Below level 7 the governor also lowers the shares in force until history fits. 0.6.0 honours those, and raises them only when that cuts nothing.
A share is not lowered below what it holds, nor a queue's below its default. If that is too little, `cairn status` goes on warning, and 0.6.0 would cut as it did before.

**Test.** Two in `tests/budget/test_consent.py`, with "was kept" in their names.
