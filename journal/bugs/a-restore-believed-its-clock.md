# A slow clock at a restore ended our key too early

**Found by** an independent tester of these fixes, a model: `r2-cluster/restore_believes_its_clock`. It came with [the restore's new key](a-restore-revived-a-retired-key.md), and was never released.

**How it showed.** `cairn restore` ran an hour behind. Our own later ban did not come back, and a lost token got a hard logout.

**Cause.** One reading of the command's clock became the end of every earlier key, and of the time that was lost.

**Fix.** When the server first serves, it moves that end forward to its own time, once (`move/taking_up_keys.py`).

**What stays.** If the clock is still behind at that first start, the key still ends early. The manual says to set the clocks first.

**Test.** The first in `tests/backup/test_restores_and_wrong_clocks.py`, seen to fail without the fix.
