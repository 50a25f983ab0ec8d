# A cluster looked ready just before shards moved to a new worker

**Found by** a developer, a model: `test_all_nodes_die_and_one_is_declared_lost` failed once on a loaded machine.

**How it showed.** `cairn node replace` said that the node had joined, and `cairn status` then said that shards were being handed over.

**Cause.** A worker is listed by its first heartbeat, and asks for its share at its second. Between the two, nothing was moving. If it lost the race for the plan twice, it stopped asking, and the share came up to 13 s later.

**Fix.** A worker asks until a plan has been made with it in view, and says so in its heartbeat until then. Meanwhile the cluster is not ready.

**Twins.** `cairn node add`, `node lost`, `up`, `restore` and a rolling restart that waits for `healthy` use the same judgement, and so are fixed with it. `node remove` waits until the leaving workers are gone, and they go only after their handovers.

**Cost.** One field. With several workers, a start is called ready up to 0.6 s later.

**Test.** `test_a_newcomer_is_waited_for_before_the_plan_names_it` in `tests/cluster/test_health.py`, seen to fail without the fix.
