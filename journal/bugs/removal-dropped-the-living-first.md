# A removal dropped a living node before dead ones, and lost the log's quorum

**Found by** an independent tester of the operator's tools, a model: `operations/remove_drops_live_node_before_dead`.

**How it showed.** With d and e dead of five, `cairn node remove c d e` left two voters of four. The cluster never served again.

**Cause.** Nodes were dropped in the order given, and only the final set was checked for a majority.

**Fix.** Dead nodes go first. A living one goes only when the earlier ones' seats have gone, and the rest of the roster has a running majority without it.

**Cost.** A moment for each node.

**Twins.** Dead nodes that an interrupted command left as leaving: removing a living one beside them is refused, with their names.
`cairn node lost` failed with a traceback if the roster changed under it.

**Test.** `test_a_dead_node_is_dropped_before_a_living_one` in `tests/node/test_node_redundancy.py`.
