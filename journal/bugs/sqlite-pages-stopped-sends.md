# SQLite's overflow pages stopped sends

`move/sqlite_pages_stop_sends`, found by an independent tester of 0.6.0, a model.

**How it showed.** With 3,400 backed-up keys of 2.1 kB, sends were refused for good, though 34 MB of messages could have been cut.

**Cause.** Such a row takes a whole page of 8 KiB besides. Lanes closed by the disk, and cuts went by the rows' lengths.

**Fix.** The engine gives each row's padding, and the count includes it from level 7. Padding that was there before, or that a move to SQLite brings, is left out, since charging it would cut history with no growth.

**Not repaired.** A server that is already stuck in this way needs a larger budget, or `cairn compact`.

**Test.** `test_rows_count_for_about_what_they_take_in_sqlite` in `tests/budget/test_measured_floors.py`.
