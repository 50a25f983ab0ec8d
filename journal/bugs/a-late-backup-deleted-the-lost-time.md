# A backup that returned late to a server that was put back deleted the lost time

**Found by** an independent tester, a model: `backup/late_follow_deletes_lost_time`.

**How it showed.** It said only that it was up to date, and dropped the only backup of the lost messages.

**Cause.** With its next records out of reach, it copied afresh in the same series, whose newer point replaces the older.

**Fix.** A series goes on only if digests prove it. The point before a break is kept beside `--keep`, so breaks push out no day's backup.

**Cost.** Up to `--keep` less one more points, which share all but their snapshots. Later breaks push out earlier ones.

**Test.** `test_a_lost_time_that_cannot_be_compared_is_kept` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.
