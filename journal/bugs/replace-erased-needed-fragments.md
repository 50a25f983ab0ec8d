# `cairn node replace` erased fragments that were still needed

**Found by** a developer, a model, reading for twins of `storage/remove_drops_the_only_good_fragment`.

**How it showed.** One of three nodes was dead, with a sound disk, and another had damage that nothing had read. `replace` erased the first, and the uploads were gone.

**Cause.** The command emptied the node's directory on this machine, to give the new node a clean start.

**Fix.** The new node inherits the vault and the ledger. Both have checksums, and both are already safe to find old, so the erasure guarded nothing.
With another `--host`, the directory is left alone. One that belongs to another cluster or node is refused.

**Cost.** The old directory keeps its space until the operator erases that machine.

**Twins.** `remove` reads every fragment first. The copy of etcd's log is still erased, after a majority has answered.

**Option that lost.** Reading every fragment first, as `remove` does, would put off the repair by the time that takes, and damage can follow the reading.

**Test.** `test_a_replacement_inherits_the_fragments_that_the_others_have_lost` in `tests/node/test_node_redundancy.py`. It failed without the fix.
