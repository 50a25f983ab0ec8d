# A server whose join reached us late missed our members' new devices

**Found by** an independent tester of clients, a model: `clients/new_server_misses_device`. Synapse has the same fault.

**How it showed.** A third server's user joined through another server and fetched a member's keys. The member added a device before that join reached us, and nobody there encrypted for it.

**Cause.** A change was told only to the servers that were in the member's rooms at that moment.

**Fix.** When a server gains its first member in a room that tracks devices, it is introduced to each of ours whose devices or membership changed after that join's parents.

**Cost.** One stored message for each such join, and one update for each such member. A join that is known only from a gap's state introduces them all.

**Test.** `tests/federation/test_devices_for_late_joiners.py`, seen to fail without the fix.
