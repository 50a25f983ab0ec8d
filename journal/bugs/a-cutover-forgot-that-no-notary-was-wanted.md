# A cutover forgot that no notary was wanted

**Found by** a tester of the operator's tools, a model: `cutover_forgets_no_notaries`.

**How it showed.** The old cluster had `federation.notaries = []`, and the new one lacked the setting. The cutover went ahead, and the default notary was then trusted.

**Cause.** The comparison took an empty list for a setting that was not made. For the other lists that it checks, the two do mean the same.

**Fix.** That case is a hazard. A list that is empty only on the new cluster is still one, and is now called empty. It costs nothing.

**Test.** `tests/move/test_move_comparison.py`.
