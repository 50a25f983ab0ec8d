# A machine that 0.5.0 had removed kept its access

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** After the upgrade was finalized, its admin token still worked.

**Cause.** Only a removal began a revocation, and releases before 0.6.0 had none.

**Fix.** The commit that raises the level to 7 begins one, if no removal has yet and the roster shows signs of one: a founder is gone, a node was replaced, or two edits are unexplained. An eviction or changes of zones can look the same, which costs one needless change of secrets.
Under `cairn up` there is one machine, and a node's own folder has no secrets, so `replace` has nothing to shut out.

**A gap,** found by a tester of upgrades, a model. A cluster whose secrets had ever been replaced was passed over, though the removal may have come later. It no longer is.

**Options that lost.** Doing it for every cluster would change the admin secret of those that never removed a node.

**Test.** `tests/upgrade/test_earlier_removals.py`.
