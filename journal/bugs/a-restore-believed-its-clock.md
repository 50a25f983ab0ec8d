# A slow clock at a restore ended our key too early

**Found by** an independent tester of these fixes, a model: `review/restore_believes_its_clock`. It came with [the restore's new key](a-restore-revived-a-retired-key.md), and was never released.

**How it showed.** `cairn restore` ran an hour behind. Our own later ban did not come back, and a lost token got a hard logout.

**Cause.** One reading of the command's clock became the end of every earlier key, and of the time that was lost.

**Fix.** When the server first serves, it moves that end forward to its own time, once (`move/taking_up_keys.py`).

**A twin** (`review/fast_clock_keeps_retired_key`): a backup that was dated ahead kept its key valid until that date. The new key is now dated by the clock alone.

**What stays** (`review/first_start_after_restore_ends_key`). If the clock is still behind at that first start, the key still ends early, and by reading, one that is ahead ends it late. Moving the end at later starts lost: every
restart would make a retired key valid again. Waiting until the clock has agreed for a day, as ages do, might mend it, and was not built. The expected failure is `tests/known_bugs/backup/test_slow_first_start_ends_key.py`.

**Test.** The first two in `tests/backup/test_restores_and_wrong_clocks.py`, seen to fail without the fix.
