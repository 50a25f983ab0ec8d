# A replaced machine kept its access until its heir had started

**Found by** a tester of the reserve keys, a model.

**How it showed.** After `cairn node replace`, the old machine's admin token worked for as long as nobody started the new one.

**Cause.** A revocation can go on without a node only if it has a reserve key, and a node drew its first when it joined.

**Fix.** `--export` draws one, records it, and writes it beside `secrets/`. The node replaces it once it has joined. It is never listed against the machine that wrote the export, which may still have the file. A new storage node is first awaited for five minutes, since going on without it pauses a cluster of three.
The issue stays open for a copy that is made by hand, a node that is leaving, and one that goes down after drawing its key.

**Options that lost.** A key in the export's `nodes/` would make that directory look as if a node had run there.

**Test.** Two in `tests/operations/test_shutting_out_without_a_node.py`. An older one in `test_removed_machines.py` now copies its directories by hand, to go on testing the wait.
