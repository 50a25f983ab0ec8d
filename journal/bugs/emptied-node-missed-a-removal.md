# An emptied node that missed a removal does not come back by itself

**Found by** a tester of the reserve keys, a model. **Still open.**

**Why no fix is known.** Without `nodes/NAME`, the node has only files that the manual lets an operator copy to any new machine. So the removed machine may have the same bytes, and [whatever one can say, so can the other](../shutting-out-removed-machines.md#what-no-cluster-can-do).

| Option | Why not (reasoned) |
|---|---|
| A second copy of the reserve key outside `nodes/` | A copy by hand takes it to the next machine, whose removal would then list its own key |
| Trust whoever answers at the node's address | A removed machine on the same network can take the address of a node that is down |
| Lock that copy with `/etc/machine-id` | It is not secret, clones share it, and containers lack it |

This argument does not cover a node that has missed three removals. A longer chain of certificates might mend that, and has not been tried.
