# New disks forgot that a node was declared lost

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** One node of five was declared lost. The others got new disks, one at a time. `cairn node replace` then erased its log and set nothing aside.
In one refill of four, a successor also heard of the old declaration late, and set its own new data aside.

**Cause.** Only the nodes that ran at the time stored a declaration.

**Fix.** A node already asks half of the others before it joins the log, and every second after. It now gets and stores the declarations about every node, not only its own.

**Cost.** A few dozen bytes in each answer for every `cairn node lost` that was ever run.

**Option that lost.** Keeping them in the log. The node that must ask has not joined it, and the declaration is made while there is none.

**Test.** The last in `tests/node/test_node_declared_lost_returns.py`. The late word to a successor has the same cause, and no test of its own.

**Since 0.6.0**, [generations](../generations-of-the-log.md) have replaced this fix, and closed what it left open.
