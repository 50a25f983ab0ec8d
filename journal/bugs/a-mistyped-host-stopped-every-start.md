# A doubled dot in a node's host stopped every command and every start

**Found by** an independent tester, a model: `cluster/mistyped_host_stops_every_start`.

**How it showed.** `cairn node add d..example.invalid` succeeded. After that, every command and every node's start ended in a `UnicodeError`.

**Cause.** A Matrix server name may have an empty label. Python's sockets refuse one with an error that is no `OSError`, so nothing took it for a node that is down.

**Fix.** A new host of that kind is refused. `split_address`, which every dial passes through, raises the resolver's usual error for one. So a roster that has one starts, and the node can be removed or replaced.

**Options that lost.** Refusing every roster with such a host would also refuse the first step of its removal.

**Test.** `tests/node/test_mistyped_hosts.py`, which failed without the fix.
