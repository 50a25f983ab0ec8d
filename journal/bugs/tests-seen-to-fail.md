# One test of the log's and one of the vault's passed without their fixes

A developer, a model, checked tests that had never been seen to fail.

| Tests | How | Result |
|---|---|---|
| A hung etcd, a dead or full disk, a replaced machine, a second process, wiping, unreadable ledger files, host names, staged blobs | 15 lines of the fixes were taken out, one at a time | 14 failed a test. `is_voting` [did not](a-hung-etcd-counted-as-voting.md) |
| Removals, `can_lose`, paused nodes, unreadable fragments, rollbacks, handovers and backups | 26 cases were run on 0.4.0. Two need fields that it lacks, so their fixes were taken out instead | 25 failed. The refill's [did not](can-lose-overstated.md) |

Both now have a test that fails. The checks for room and for a replaced machine were tested, but not that a node makes them. `tests/node/test_node_steps_aside.py` now does that too.
