# A move forgot one node's careful setting

`move/move_forgets_careful_setting`, found by an independent tester of 0.6.0, a model.

**How it showed.** Ten uploads that node b's `media.max_age` was keeping were deleted a second after the cutover.

**Cause.** The cutover compared the new nodes with the first old node that answered.

**Fix.** It compares with the ages in force, from the log. A needed setting or a certificate counts if any old node that answers has it.

**Test.** `test_the_old_cluster_is_judged_by_the_ages_in_force` and `test_a_setting_that_any_old_node_has_is_needed` in `tests/move/test_move_comparison.py`.
