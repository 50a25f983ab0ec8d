# A first copy into an emptied directory made registrations fail

**Found by** an independent tester, a model: `backup/second_first_copy_refuses_members`.

**How it showed.** They got a 503 for the whole copy, and the status said `has_saved`.

**Cause.** The log's report for that path was believed, whatever the directory held.

**Fix.** A backup that has nothing to go on from resets the report.

**Test.** `test_a_new_directory_at_the_old_path_has_saved_nothing` in `tests/backup/test_confirmed_means_restorable.py`, which failed without the fix.
