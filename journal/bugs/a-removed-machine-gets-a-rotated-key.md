# A removed machine's secrets still get a rotated key

K47, from the project's own papers, reproduced by an independent tester of the known bugs, a model: `known/k47_removed_machine_gets_rotated_key`. **Open. A fix exists, and was not built.**

**How it shows.** A copy of `secrets/` and `cluster.json` from before `cairn node remove` and `cairn key rotate` prints the new key with `cairn key export`, if it can reach the internal ports.

**Cause.** Machines have no identities. Each holds the same files, the authority's private key among them, and issues its own certificate. So nothing that a remaining machine can
show or compute is beyond the removed one, and no change to how keys are derived can separate the two.

**What a fix needs.** A secret that the removed machine never had must reach every other machine, also one that is down.

| Way | Against it |
|---|---|
| A key pair for each node, listed in the roster, with new signing keys sealed to each | The holder of the authority can write to etcd, and so list itself. etcd must then trust a list too, which it reads only at its start |
| Replace the authority at each removal | A rolling restart of the log with two authorities, in the midst of a change of its members. A mistake there loses the quorum. A machine that is down needs the new files by hand |
| Refuse addresses that are not in the roster | etcd's client port cannot, and commands run on machines that are not nodes |

The second is what a [move](../../docs/moving.md) already does, to a new cluster with its own authority, after which a rotation gives a safe key.

**Test.** The expected failure is `tests/known_bugs/known/test_k47_removed_machine_gets_rotated_key.py`.
