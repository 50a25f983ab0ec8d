# A damaged seed replaced the only sound copy

**Found by** an independent tester of fixes, a model: `r4-term/seed_is_damaged`. It came with [reseeding at `node lost`](a-lost-node-won-the-next-election.md).

**How it showed.** One node of three was declared lost, and a bit had flipped in the database of the one that became the seed. The third erased its sound copy and took the damaged one. Nothing was served, and the status did not say why.

**Cause.** A seed is the only voter, so its audit has no dispute, and a row that had changed by itself counted only in a dispute.

**Fix.** A lone voter whose last audit shows such a row steps aside before it admits anyone, unless its plan heard of no other copy. The status names it.

**Cost.** With one node lost and one damaged of three, the log stays down, as it did before `node lost` reseeded.

**What remains**, by reading, and listed under `two-copies-differ`. A seed whose last audit does not show the damage still replaces the other copy.
Comparing the two first means resuming with the lost node's seat and removing it afterwards, which was not tried.

**Test.** `test_a_seed_that_knows_of_its_damage_replaces_no_sound_copy` in `tests/node/test_node_declared_lost_is_shut_out.py`, seen to fail without the fix. In the tester's script the sound copy is now kept, and the cluster still does not serve.
