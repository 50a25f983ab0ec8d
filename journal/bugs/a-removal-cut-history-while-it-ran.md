# A removal cut history while it ran

`cluster/removal_cuts_history_unasked`, found by an independent tester of 0.6.0, a model.

**How it showed.** Going from four nodes to three, which have more room, cost a tenth of the messages.

**Cause.** The meter took the parity of the nodes that stay, and the logs of all.

**Fix.** The room is that of the nodes that stay. A leaving node's log counts like a swollen one: it slows writes, and costs no history.

**Cost.** On a budget near the least, a removal that is left unfinished while history grows can make sends wait.

**Test.** `test_a_leaving_node_counts_neither_in_the_logs_nor_in_the_parity` in `tests/budget/test_consent.py`.
