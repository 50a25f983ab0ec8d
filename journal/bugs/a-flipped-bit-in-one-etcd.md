# A flipped bit in one etcd lost acknowledged events

**Found by** an independent storage tester, a model: `storage/flipped_bit_in_one_log_copy`.

**How it showed.** One bit of a shard's ensemble was flipped in the standby's database. After a takeover, 250 of 300 events were gone for good, and status said healthy.

**Cause.** bbolt has no checksums, and a process believed its own member alone. The new owner fenced the wrong epoch, found no records, and dropped the ensemble.

**Fix.** Every `EtcdLog.read` is confirmed by a second member (`storage/logs/corroboration.py`). That covers the twins: manifests, heads, tenures, records, the roster, the budget and key rotations, and rows hidden by a flipped key.
Each supervisor audits its member every 3 s, and the leader does before any change of members (`node/etcd/audit.py`). An outvoted member rejoins.

A second tester, a model, then froze a member by a bit of its `consistent_index` (`review/frozen_log_copy_passes_audit`). It applied nothing more, yet matched the others at its old revision.
So a member that [misses a write of the audit's own](a-frozen-leader-stopped-all-writes.md) rejoins too.
The same tester made a member's revision leap ahead (`review/leaping_log_copy_passes_audit`), so that it shared none with the others. An audit with no verdict now reads a witness, itself and the witness again,
and a member that is out of order with two rejoins. A process that heard the leap forgets it after 5 s of older answers.

**Cost.** Each read of the log goes to two members at once, and a third call follows if a write came between them. A frozen witness costs one read 0.1 s. An audit is three reads. No format changes.

**Lost.**
- Confirming only the reads of a takeover leaves every other reader to be remembered.
- Asking the witness at the first member's revision is cheaper. But a damaged member skips writes whose guards it misjudges, so its revision can name an earlier state, which the witness would confirm.
- Checksums in values find no hidden row, and change every guard.
- Taking the audit's witnesses from the roster alone. A removal from two nodes to one then hung, as the only witness had just left it.
- etcd's own checks raise the alarm that stops all writes.

**Guards.** Their outcome was at first one member's word, as damage seemed only to make them fail. With one bit flipped under three real members, one said that a write was made which the others had refused (`tests/storage/test_guards_are_confirmed.py`).
A guarded commit now writes a random mark into a fixed row, and into one more for each change that is made. A second member must show the same marks at that revision, or the outcome is unknown. That costs one more read of the log. Heartbeats are left out, as fencing stands behind them.
Comparing the written rows instead lost: a member that has skipped a write miscounts, so the witness would confirm an earlier state, and a refused change writes nothing to compare.

**Limits.** A record that is damaged on the leader within its minute in etcd can reach a joiner. A single node's embedded log has no second copy to ask.
If the only two members differ over damage done at rest, [the last audit decides](only-two-copies-differ.md), or else the operator.

**Tests.** `tests/node/test_node_damaged_database.py` flips a bit under real members, and `tests/storage/test_corroboration.py` has the rule.
