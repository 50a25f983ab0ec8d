# Our aliases stayed on a room that another server had upgraded

**Found by** an independent tester, a model, by comparing with Synapse.

**How it showed.** Our alias and the directory still led to the closed room.

**Cause.** Only our own `/upgrade` moved them.

**Fix.** They move once the tombstone names the new room, its create event names the old, and we are in it, in whichever order (`rooms/actions/heirs.py`).
A create event alone is not enough, as anyone could then take any room's aliases.

**Cost.** Four new kinds of message between shards. Rooms that were upgraded and joined before this release are not revisited.

**Test.** `tests/federation/test_upgrades_elsewhere.py`, seen to fail without the fix.
