# An interrupted `cairn node add --export` could not be run again

**Found by** a model, by reading.

**How it showed.** The second run refused the half-written directory, and with a new one would have refused the node's name. Nothing in an export was synced.

**Cause.** The node is added before the export is written, and neither step knew of an earlier run.

**Fix.** An export holds a file `exporting` until all the rest is synced, and may be written again while it does. With `--export`, adding a node that the cluster has, unchanged, only exports.
`cairn node replace` writes its export the same way.

**Cost.** None.

**Test.** `tests/node/test_exporting.py`, seen to fail without the fix.
