# Empty uploads were charged nothing

`move/empty_uploads_are_free`, found by an independent tester of moves and the budget, a model.

**How it showed.** 3,000 empty files passed a quota of 40 KiB, and grew the floor by 2.4 MB.

**Cause.** The charge was a sum over chunks, of which there were none.

**Fix.** An empty file holds the least charge until it is deleted. Earlier ones hold nothing, and release nothing.

**Test.** `test_empty_uploads_count_against_the_quota_until_they_are_deleted` in `tests/budget/test_no_unasked_cuts.py`.
