# A server whose join reached us late missed our members' new devices

**Found by** an independent tester of clients, a model: `clients/new_server_misses_device`. Synapse has the same fault.

**How it showed.** A third server's user joined through another server and fetched a member's keys. The member added a device before that join reached us, and nobody there encrypted for it.

**Cause.** A change was told only to the servers that were in the member's rooms at that moment.

**Fix.** When a server gains its first member in a room that tracks devices, it is introduced to each of ours whose devices or membership changed after that join's parents.
A second tester, a model, showed that those may have been held up too. So for a join that is over 2 s old, it is all of the room's latest 200 changes.

**Cost.** One stored message for each such join, and one update for each such member. 

**What remains.** A change that 200 others of our members have followed while the join was held. Other servers' users [counted too at first](others-joins-hid-a-new-device.md). Without a bound, each backdated join would cost an update for every member.

**Test.** `tests/federation/test_devices_for_late_joiners.py`, seen to fail without the fix.
