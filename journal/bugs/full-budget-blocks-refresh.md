# A full budget refused to refresh tokens

`move/full_budget_blocks_refresh`, found by an independent tester of moves and the budget, a model.

**How it showed.** A member whose access token had run out got a 429 from `/refresh`, and so could not read.

**Cause.** It was paced as a write.

**Fix.** It and OpenID tokens, which store nothing that grows, are not paced.

**Test.** `test_whatever_stores_has_a_lane` in `tests/budget/test_pacing.py`.
