# After a restart, a Synapse sent nothing until we spoke

**Found by** an independent tester of the known bugs, a model: `k54_restart_silences_synapse`.

**How it showed.** A Synapse's claim of a key failed while all of Cairn was down. Its next message had not come two minutes after the start.

**Cause.** Synapse backs off for ten minutes, and Cairn woke its peers only after a cutover.

**Fix.** The first front wakes them after any start.

**Cost.** One request to each server that shares a room, 32 at a time, whenever the first front starts, also in a rolling restart. Telling a whole outage from that would need a record of when each front served.

**Not covered.** An outage of the proxy or the uplink, which Cairn does not see: the known issue `proxy-outage-silences-synapse`.

**Test.** `tests/federation/test_waking_after_a_start.py`, which was an expected failure.
