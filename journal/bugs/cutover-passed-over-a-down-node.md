# A cutover passed over the settings of a node that was down

**Found by** an independent tester of the operator's tools, a model: `operations/cutover_skips_settings_of_down_node`.

**How it showed.** A standby's node with a short `media.max_age` was stopped, and the cutover went through without `--force`. When it returned it deleted uploads.

**Cause.** A node that gave no settings was noted among the differences, which refuse nothing.

**Fix.** Each node of a paired standby records its settings and certificate in the log when it starts, with secrets as digests. One that is down is judged by that. One with no record is a hazard.

**Cost.** One key in the standby's log for each node.

**Options that lost.** Refusing whenever a node is down. A cutover must work with a minority dead, and `--force` would switch off every other check too.

**Test.** `test_a_new_node_that_is_down_is_judged_as_it_last_ran` in `tests/move/test_move_comparison.py`.
