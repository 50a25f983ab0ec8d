# A paused node could be declared lost

**Found by** an independent storage tester, a model: `storage/k16_paused_node_declared_lost`. The manual had only warned of it.

**How it showed.** One node had an old disk, one had been down, and the third was paused. `cairn node lost` took the third, which erased the only good log when it woke.

**Cause.** "Running" meant that a report came within 1.5 s.

**Fix.** `lost` and `replace` refuse while the node's directory is locked on this machine, or while its supervisor's, etcd's or first worker's port takes a connection.
The kernel does that for a paused process.

**Cost.** A node that hangs must be killed first.

**Still open.** A node that is cut off, or whose whole machine is suspended, looks exactly like a dead one. Only the operator can know.

**Twins.** `replace` judged by this machine's copy of the roster, and so could look for the node at a host that it had left. See [stale-copy-of-the-roster.md](stale-copy-of-the-roster.md).

**Test.** `tests/node/test_node_paused_is_not_lost.py`.
