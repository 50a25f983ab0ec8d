# A damaged cluster.json was believed

**Found by** an independent storage tester, a model, by reading, and shown by another: `t-ops/damaged_shard_count` and `t-ops/damaged_roster_version`.

**How it showed.** A flipped digit was read as it stood. A raised roster version spreads to every machine, after which real changes are ignored. A changed count of shards misroutes requests.

**Cause.** The file had no checksum.

**Fix.** It has one, over all its other fields. A running supervisor writes a damaged file again from what it last read. Anything else refuses it, and says to copy it from another node.
A file with no checksum is read as before, and gains one at the first start.

**Cost.** One field, and the file can no longer be edited unless that is deleted.

**Test.** `tests/node/test_charter_damage.py` flips every bit in turn.
