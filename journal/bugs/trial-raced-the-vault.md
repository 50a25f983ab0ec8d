# A trial stopped when a vault folder went while it was being listed

**Found by** a full run of the tests: `test_every_promise_holds[damage-and-move]`.

**How it showed.** The trial ended 17 ms into its fault, with no audit.

**Cause.** The fault lists a running node's vault to choose the files that it damages. The vault removes a folder when it empties, and `Path.rglob` then raises. The server did nothing wrong.

**Fix.** `files_under` lists the same files in the same order, and passes over a folder that has gone. Two searches of running nodes for secrets had the same race. Load, limits and seeds are unchanged.

**Test.** `tests/faults/test_listing_live_files.py`.
