# A removed machine's secrets still get a rotated key

K47, from the project's own papers, reproduced by an independent tester of the known bugs, a model: `known/k47_removed_machine_gets_rotated_key`. **The secrets can now be revoked, with a stop. It stays open that a removal does not do so.**

**How it shows.** A copy of `secrets/` and `cluster.json` from before `cairn node remove` and `cairn key rotate` prints the new key with `cairn key export`, if it can reach the internal ports.

**Cause.** Machines have no identities. Each holds the same files, the authority's private key among them, and issues its own certificate. So nothing that a remaining machine can
show or compute is beyond the removed one, and no change to how keys are derived can separate the two.

**What a fix needs.** A secret that the removed machine never had must reach every other machine, also one that is down.

| Way | Against it |
|---|---|
| A key pair for each node, listed in the roster, with new signing keys sealed to each | The holder of the authority can write to etcd, and so list itself. etcd must then trust a list too, which it reads only at its start |
| Replace the authority at each removal | A rolling restart of the log with two authorities, in the midst of a change of its members. A mistake there loses the quorum. A machine that is down needs the new files by hand |
| Refuse addresses that are not in the roster | etcd's client port cannot, and commands run on machines that are not nodes |

The first would also only hide the key. Whoever can call the shards can have any event stored in our name, and so signed.

**What was built** is the second way, without the rolling restart. `cairn key replace-secrets` writes a new authority and a new admin secret in a stopped cluster, and the operator copies them as at creation.
Nothing that is stored depends on either, so upgrades, moves, restores and replacements are as they were. The old files then open no port, so the salt of the next rotation, and with it the key, is beyond them.
Before, that took a move to a second cluster. A machine that is missed counts as down, and the cluster waits for it as after any stop.

**Cost.** One stop of the whole cluster.

**Why a removal does not do it.** The only channel between the nodes is one that the removed machine's secrets open. It could answer for a node, or list itself in the roster, while the new files went round. So they must go by the operator's hand.

**Tests.** `tests/operations/test_replacing_secrets.py` tries the old certificate on every supervisor and member of etcd, and the old admin secret. The expected failure is `tests/known_bugs/known/test_k47_removed_machine_gets_rotated_key.py`.
