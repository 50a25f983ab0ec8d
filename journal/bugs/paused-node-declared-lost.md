# A paused node could be declared lost

**Found by** an independent storage tester, a model: `storage/k16_paused_node_declared_lost`. The manual had only warned of it.

**How it showed.** One node had an old disk, one had been down, and the third was paused. `cairn node lost` took the third, which erased the only good log when it woke.

**Cause.** "Running" meant that a report came within 1.5 s.

**Fix.** `lost` and `replace` refuse while the node's directory is locked on this machine, or while its supervisor's, etcd's or first worker's port takes a connection.
The kernel does that for a paused process.

**Cost.** A node that hangs must be killed first.

Every running node makes the same test (`node/life_signs.py`), as a node that was cut off from the command's machine alone used to pass, and have its ledger given up.

**Still open.** A node that is cut off from all, or whose whole machine is suspended, looks exactly like a dead one. Only the operator can know.
A wrong word costs data only beside a second bad disk, since any write is on two of three. The others cannot see that second fault: [dead-machine-at-start.md](dead-machine-at-start.md).
Keeping the returning node's log aside was weighed. The cluster has by then gone on from an earlier point, and swept the blobs that the old log names, so nothing could be put back from it.
`tests/known_bugs/storage/test_node_declared_lost_returns_with_the_only_copy.py` shows the loss.

**Twins.** `replace` judged by this machine's copy of the roster, and so could look for the node at a host that it had left. See [stale-copy-of-the-roster.md](stale-copy-of-the-roster.md).

**Test.** `tests/node/test_node_paused_is_not_lost.py`.
