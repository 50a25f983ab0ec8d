# One join hung the manual's upgrade loop

`known/k26_one_join_hangs_rolling_upgrade`. 0.6.0's own documents admitted it, and a tester, a model, reproduced it.

**How it showed.** After a join to a room with a vanished server's event, the loop waited for `healthy` for ever.

**Cause.** `healthy` also covers rooms with unverified state, which only another server can mend.

**Fix.** The loops wait until the cluster is ready and every node is up. `cairn node drain` refuses if the next node cannot be spared.

**Option that lost.** Changing `healthy`, or adding a key. The loop that upgrades from 0.6.0 runs 0.6.0's command, and would still hang.

**Test.** `tests/upgrade/test_the_manuals_loop.py`. It reads the manual, and runs no server.
