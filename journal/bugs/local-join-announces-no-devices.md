# A join to a room that we were in announced no devices to its servers

**Found by** an independent tester, a model: `federation/local_join_announces_no_devices`.

**How it showed.** A Synapse that had missed a member's leave kept her signed-out device, and lacked the new one.

**Cause.** Only a join by handshake introduced the user's devices, and not durably.

**Fix.** The errand that follows every join does it. It leaves out the servers of rooms that the user joined earlier.

**Cost.** One EDU to each new server, and a read of the user's rooms, for a join to a room with other servers.

**Twin.** A server whose own join had yet to reach us [missed changes made meanwhile](new-server-misses-device.md).

**Test.** `tests/accounts/test_joins_that_overlap_changes.py`.
