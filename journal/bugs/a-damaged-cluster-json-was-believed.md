# A damaged cluster.json was believed

**Found by** an independent storage tester, a model, by reading, and shown by another: `operations/damaged_shard_count` and `operations/damaged_roster_version`.

**How it showed.** A flipped digit was read as it stood. A raised roster version spreads to every machine, after which real changes are ignored. A changed count of shards misroutes requests.

**Cause.** The file had no checksum.

**Fix.** It has one, over all its other fields. A damaged file is read from its copy, `cluster.spare`, and put back. If both are damaged, the node refuses to start.
That includes a flipped format, which at first passed for a later release's (`review/flipped_format_is_never_mended`).
Refusing alone was tried first: after a power cut the whole cluster then waited for that node, and a single node had nothing to copy from.
A file with no checksum is read as before, and gains one at the first start.

**Cost.** One field and a second file. The file can no longer be edited unless that is deleted.

**Test.** `tests/node/test_charter_damage.py` flips every bit in turn.
