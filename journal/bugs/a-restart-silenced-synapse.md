# After a restart, a Synapse sent nothing until we spoke

**Found by** an independent tester of the known bugs, a model: `k54_restart_silences_synapse`.

**How it showed.** A Synapse's claim of a key failed while all of Cairn was down. Its next message had not come two minutes after the start.

**Cause.** Synapse backs off for ten minutes, and Cairn woke its peers only after a cutover.

**Fix.** The first front wakes them after any start.

**Cost.** One request to each server that shares a room, 32 at a time, whenever the first front starts, also in a rolling restart. Telling a whole outage from that would need a record of when each front served.

**Not covered.** An outage of the proxy or the uplink, which Cairn does not see: the known issue `proxy-outage-silences-synapse`.

**Test.** `tests/federation/test_waking_after_a_start.py`, which was an expected failure.

## Why the proxy's outage stays open

This is an argument, which nobody else has checked. Take two runs in which Cairn sees the same: in one a Synapse's request failed at the proxy, and in the other it sent none. Cairn must act alike in both.
Synapse ends its wait early only for a request from us. So to bound the silence by some time, Cairn must call every quiet Synapse that often, for ever. With 3,000 servers and the test's 20 s, that is 150 requests a second.

That covers only an outage too short to notice. Cairn could ask for its own public name every few seconds, and wake all peers when that works again. It would miss short outages, and never work where a machine cannot reach its own address. It was not built.
