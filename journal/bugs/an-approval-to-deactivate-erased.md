# An approval to deactivate also passed an erasure

**Found by** an independent tester, a model: `approval_of_closing_erases`.

**Cause.** The approval was bound to words that left `erase` out.

**Fix.** From level 7 the words, and so the page, name the erasure.

**Test.** `tests/signon/test_single_sign_on.py`, `test_an_approval_to_deactivate_does_not_erase`.
