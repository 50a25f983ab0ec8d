# A continuous backup kept two backups of today, and could skip a day

**Found by** an independent tester, a model: `backup/follow_keeps_a_day_too_few`.

**How it showed.** On the 13th it had none of the 11th.

**Cause.** It kept a point every 24 hours, whatever the date.

**Fix.** It keeps the last point of each day in UTC.

**Cost.** On its first day, only the newest instant is kept.

**Test.** `test_a_point_a_day_is_kept_beside_the_newest` in `tests/backup/test_continuous_backup.py`. It had pinned the bug, with hours 48, 72 and 80, and now wants 44, 68 and 80.
