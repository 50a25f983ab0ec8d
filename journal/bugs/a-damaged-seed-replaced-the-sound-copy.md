# A damaged seed replaced the only sound copy

**Found by** an independent tester of fixes, a model: `r4-term/seed_is_damaged`. It came with [reseeding at `node lost`](a-lost-node-won-the-next-election.md).

**How it showed.** One node of three was declared lost, and a bit had flipped in the database of the one that became the seed. The third erased its sound copy and took the damaged one. Nothing was served, and the status did not say why.

**Cause.** A seed is the only voter, so its audit has no dispute, and a row that had changed by itself counted only in a dispute.

**Fix.** A lone voter whose last audit shows such a row steps aside before it admits anyone, unless its plan heard of no other copy. The status names it.

**Cost.** With one node lost and one damaged of three, the log stays down, as it did before `node lost` reseeded.

**What remains**, listed under `two-copies-differ`. A seed whose last audit does not show the damage still replaces the other copy, as the tester's script shows with the audit file deleted. That is a regression. The reseeding stays, as the bug that it fixed erased acknowledged writes with no damage to any file.
Comparing the two first means resuming with the lost node's seat and removing it afterwards, which was not tried.

A second tester, a model, showed a case that takes four faults, listed under `paused-node-lost`. A seed that has stepped aside keeps its high term, and the other two resume with no leap. If it is declared lost before it rejoins, and loses its audit file, its log replaces theirs at a restart of all.
By reading, a seed whose etcd fails twice after its leap could do the same. A leap whenever a witness knows of one above the best copy's term should mend it. That was not tried, and neither case has a test.

**Test.** `test_a_seed_that_knows_of_its_damage_replaces_no_sound_copy` in `tests/node/test_node_declared_lost_is_shut_out.py`, seen to fail without the fix. In the tester's script the sound copy is now kept, and the cluster still does not serve.

**Since 0.6.0**, [generations](../generations-of-the-log.md) have replaced this fix, and closed what it left open.
