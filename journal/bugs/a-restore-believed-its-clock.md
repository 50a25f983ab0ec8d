# A slow clock at a restore ended our key too early

**Found by** an independent tester of these fixes, a model: `review/restore_believes_its_clock`. It came with [the restore's new key](a-restore-revived-a-retired-key.md), and was never released.

**How it showed.** `cairn restore` ran an hour behind. Our own later ban did not come back, and a lost token got a hard logout.

**Cause.** One reading of the command's clock became the end of every earlier key, and of the time that was lost.

**Fix.** When the server first serves, it moves that end forward to its own time, once (`move/taking_up_keys.py`).

**A twin** (`review/fast_clock_keeps_retired_key`): a backup that was dated ahead kept its key valid until that date. The new key is now dated by the clock alone.

**A clock that is still behind at the first start** (`review/first_start_after_restore_ends_key`). For the first day that the server runs, the end is now moved up to the present time less the time for which it has run.
A stop in that day counts as a slow clock, so the old keys can end late by its length. That gives their holder little, who could always backdate an event. The backup's own date is not used as a floor, because of the twin above.

**Test.** In `tests/backup/test_restores_and_wrong_clocks.py`, seen to fail without the fix.
