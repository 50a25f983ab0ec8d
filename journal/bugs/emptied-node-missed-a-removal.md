# An emptied node that missed a removal does not come back by itself

**Found by** a tester of the reserve keys, a model. **No server can avoid it.**

**Why no fix is known.** Without `nodes/NAME`, the node has only files that the manual lets an operator copy to any new machine. So the removed machine may have the same bytes, and [whatever one can say, so can the other](../shutting-out-removed-machines.md#what-no-cluster-can-do).

| Option | Why not (reasoned) |
|---|---|
| A second copy of the reserve key outside `nodes/` | A copy by hand takes it to the next machine, whose removal would then list its own key |
| That copy, listed only if the removed node joined with an export | It was not built. A revocation promises to shut out *every* earlier copy, also a laptop's, and the server cannot know who has copied the directory. It would trade a stop that explains itself for a hole that nothing shows |
| Trust whoever answers at the node's address | A removed machine on the same network can take the address of a node that is down |
| Lock that copy with `/etc/machine-id` | It is not secret, clones share it, and containers lack it |

**Fixed:** a node with its disk failed too after three removals, as each key's chain of certificates reached back only two. It now reaches back sixteen (`tests/node/test_missing_many_removals.py`).

At level 8 that bound is gone, as [endorsements](../endorsed-lists-of-keys.md) prove the list. A node that was evicted before it had a reserve key is like an emptied one.
`tests/operations/test_shutting_out_waits_for_nobody.py` shows that an emptied node stops, says why, and comes back with the new files.
