# A returning node stopped for a silence

**Problem.** A node that was down during a removal finds that the others have new keys, and asks them for the roster with its reserve key. If no answer came for ten seconds, it took itself for the removed machine and stopped.
So a rightful node on starved cores stayed down, and asked for files that it did not need. A test met this once under load, and a server that fails one call shows it every time.

**Fix.** It stops only if a node that is proven to have the new keys ends the handshake and then hangs up on each reserve key (`reserve_keys.is_refused_by`). After anything else it asks again.
A node with no reserve key has nothing to ask with, and stops as before.

**What lost.** A longer wait, which was tried first, only moves the load at which it happens. The errors of ordinary calls cannot tell a refusal either, since a caller also closes a connection to a silent peer.

**Test.** `tests/node/test_a_returning_node_waits.py`.
