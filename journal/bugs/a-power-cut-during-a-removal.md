# A power cut during a removal left the rest waiting

**Found by** an independent tester of the operator's tools, a model: `operations/remove_then_power_cut_never_recovers`.

**How it showed.** The power failed just as `cairn node remove` dropped a node. The others waited for that node, and it refused to start.

**Cause.** Its machine stored the new roster first. It could then neither start nor pass the roster on.

**Fix.** A machine stores a roster that drops its own node only once a node that stays has it (`Access.remember`). So either it still starts, or the others learn without it.

**Cost.** Up to half a second more for a removal, and one more call between nodes.

**Lost.** Not waiting for a leaving node: it still votes, so it may have the newest writes.

**Test.** `test_a_removed_machine_forgets_its_node_only_once_another_knows` in `tests/node/test_charter_damage.py`.
