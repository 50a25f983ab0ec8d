# A stray fragment kept `cairn verify` failing

**Found by** a tester of storage, a model, once.

**How it showed.** A fragment's file name gained a leading zero. The fragment was rebuilt, and `cairn verify` went on failing.

**Cause.** Both names were parsed as the same fragment, so the stray one was counted and could not be removed.

**Fix.** Such a name counts as no fragment. That was already in place, and the issue had stayed on the list.

**Test.** `test_a_name_with_a_leading_zero_counts_as_no_fragment` in `tests/storage/test_vault.py` has that trigger, and passes.
