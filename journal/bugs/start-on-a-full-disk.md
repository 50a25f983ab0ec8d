# A start on a full disk ended in a traceback

**Found by** a reviewer, a model. A developer showed it on a full tmpfs.

**How it showed.** `cairn node run` ended with a traceback for `ENOSPC`.

**Cause.** A starting node writes several small files, such as its lock, its mark and its certificate, and none of those errors was explained.

**Fix.** A full disk or quota anywhere in a node's start, or at the lock of `cairn up`, gives a message that names the directory. The node still does not start. It costs nothing.
An independent tester of fixes, a model, found that a single node's log reported it with SQLite's own error, and that `cairn key replace-secrets` did not explain it. Both now do.

**While the disk stays full**, a running node's shard workers restart, logging `ENOSPC`. A developer kept a tmpfs full for 45 s under a single node, and under one node of three.
No acknowledged event was lost, `cairn status` named the disk, and each was healthy within 10 s of getting room, with no restart by hand. The three served throughout.
But the free space was that of the cluster's directory, so a full disk mounted at `nodes/` went unnamed. It is now that of the node's directory.

**Test.** `tests/node/test_start_on_a_full_disk.py`, seen to fail without the fix.
