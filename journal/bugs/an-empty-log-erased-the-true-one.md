# A log that was founded by mistake erased the true one

**Found by** the developers, as the twin of [an earlier bug](an-upgrade-over-missing-mounts.md). A tester, a model, showed it with `known/k08_first_files_found_an_empty_log`.

**How it showed.** Three machines started with `nodes/` unmounted and the first `cluster.json`, and served an empty server. As each disk came back, its node erased it and joined the others.

**Cause.** Nothing told two logs of one cluster apart. A node gave its copy up to any leader.

**Fix.** An empty founding draws an *origin*, as one of the marks that every generation inherits. A node whose disk has another origin than the running log erases nothing, offers no ledger, and stops with advice. No generation is founded across two origins. Earlier logs have the empty origin, so they are protected too.

**Options that lost.** A new field would be dropped by a node of 0.6.0 that founds a generation, whereas it passes marks on. A row that is written after the founding can be lost to a rollback and drawn again, which would refuse a sound disk. Setting the disk aside would let the empty server win.

**Cost.** The empty founding itself cannot be prevented, as nothing on those machines shows that the cluster has run. Two logs that were both founded by 0.6.0 or earlier cannot be told apart.

**Test.** `tests/node/test_two_logs.py`, which failed without the fix.
