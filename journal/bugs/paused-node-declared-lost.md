# A paused node could be declared lost

**Found by** an independent storage tester, a model: `storage/k16_paused_node_declared_lost`. The manual had only warned of it.

**How it showed.** One node had an old disk, one had been down, and the third was paused. `cairn node lost` took the third, which erased the only good log when it woke.

**Cause.** "Running" meant that a report came within 1.5 s.

**Fix.** `lost` and `replace` refuse while the node's directory is locked on this machine, or while its supervisor's, etcd's or first worker's port takes a connection.
The kernel does that for a paused process.

**Cost.** A node that hangs must be killed first.

Every running node makes the same test (`node/life_signs.py`), as a node that was cut off from the command's machine alone used to pass, and have its ledger given up.

**Inherent.** A node that is cut off from all, or suspended, sends what a dead one sends: nothing. So the operator's word that it is lost cannot be checked. Suppose that it alone has a write, because the other holders' disks are old.
The nodes that answer then see what they would see if that write had never been made ([the two worlds](dead-machine-at-start.md)). Either the word is never obeyed, and one dead machine stops the cluster for ever, or they go on without the write.
Once they have, they answer from a state that lacks it, and may acknowledge writes that contradict it, such as the same user name for someone else. No later state can honour both. So the best is to keep the later writes, keep the node's copy, and say so.
A second reader, a model, checked this proof, and it holds. It covers `start.wait` too, which is the operator's word given in advance.

**Since 0.6.0** the rest is fixed by [generations](../generations-of-the-log.md), and the mechanisms below are gone but for the copy itself. The old member cannot talk to the new ones, so nothing replaces its files.
A forced start's mark outranks any number or term that the node reached. The declaration is a row of the log, loaded with the generation, so no old or full disk can forget it.

## In 0.5.0

**The returning node no longer erases its copy** (`node/set_aside.py`). Each supervisor stores a declaration before it acts on it, and the cluster goes on only with a majority of them.
Before a node drops its log, frees ledger entries or deletes a fragment, it must have heard from half of the nodes within the last second. If one knows of a new declaration about it,
it copies its log and ledger, and links its fragments, into `set-aside/`, and `cairn status` says so. If that fails, it erases nothing and does not join.

| Option that lost | Why |
|---|---|
| Keep a copy only if the cluster lacks something | An entry that only this ledger has looks the same whether or not it was acknowledged, and epochs come round again on the old disk |
| Refuse to start until the operator decides | If a second node has died meanwhile, the log needs this one to come back at all |
| Keep the declaration in the log | The log is down when it is made, and takes no writes while it is rebuilt |
| Merge the copy back | Both histories have acknowledged writes, as plain puts over the same rows, and the others have swept their fragments of the old blobs |

That costs one small call a second between each two storage nodes, and disk outside the budget until the operator deletes the copy. Engines are not kept, as they are derived.

**A node that was only cut off still runs its etcd**, which asks nobody. A developer let that hear the others before its supervisor did. Their leader sent a database, which replaced the only one with an acknowledged row before it was set aside.
So each supervisor keeps etcd's files open as they were when it last heard from half of the nodes (`node/etcd/held_files.py`), and sets aside those that have gone since, as `etcd-replaced/`.
That costs a few descriptors, and the room of replaced files for as long as the node hears from too few.
A replaced file is still lost if the supervisor dies before it has heard.
It could also [win an election](a-lost-node-won-the-next-election.md). Since that fix, the membership is rebuilt after all if a largest minority is declared lost, and only a node that kept its seat is sent a database.

| Option that lost | Why |
|---|---|
| Rebuild the membership at each `node lost`, which shuts the old member out | The log would rest on one copy, and take no writes until others had joined |
| Remove the lost node's seat | Only one seat may be empty, and two of five nodes can be lost |
| Pause a member that hears from too few | It stops elections while only the supervisors' ports are shut, and misses a suspended machine |

**Twins.** `replace` judged by this machine's copy of the roster, and so could look for the node at a host that it had left. See [stale-copy-of-the-roster.md](stale-copy-of-the-roster.md).

**Test.** `tests/node/test_node_paused_is_not_lost.py`, and `test_node_declared_lost_returns.py`, which was seen to fail without the copy.
