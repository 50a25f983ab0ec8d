# A node that had not started had no say

`known/k09_unstarted_node_loses_its_say`. 0.6.0's journal admitted it, and a tester, a model, reproduced it.

**How it showed.** After an upgrade from 0.5.0, `cairn compact` dropped 37 of 40 messages that the last node's file would have kept.

**Cause.** A node without a declaration was passed over.

**Fix.** The first front to run gives every such node a stand-in that keeps everything, and the status names them. A node that is added later stands for the values in force, so a mistyped `node add` cannot stop compaction.

**Cost.** If a founding node never starts, or one never returns from that upgrade, nothing is cut until it is removed. Sends stop once the budget is spent.

**Test.** `test_a_node_whose_file_was_never_seen_keeps_everything_and_is_named` and `test_a_node_that_was_added_holds_the_values_in_force_until_it_starts` in `tests/budget/test_agreed_settings.py`.
