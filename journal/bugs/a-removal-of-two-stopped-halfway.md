# A removal of two nodes stopped halfway

**How it showed.** On a crowded machine, `test_a_dead_node_is_dropped_before_a_living_one` failed once in eight runs: after the dead node had gone, the command said that no majority was running.

**Cause,** inferred. A removal now replaces the keys at once, and the next step took a single unanswered request for a dead node.

**Fix.** It asks for up to 20 s before it says so.

**Test.** `test_removal_waits_for_an_answer.py`, seen to fail. The test on real servers then passed ten of ten.
