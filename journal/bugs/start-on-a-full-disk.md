# A start on a full disk ended in a traceback

**Found by** a reviewer, a model. A developer showed it on a full tmpfs.

**How it showed.** `cairn node run` ended with a traceback for `ENOSPC`.

**Cause.** A starting node writes several small files, such as its lock, its mark and its certificate, and none of those errors was explained.

**Fix.** A full disk or quota anywhere in a node's start, or at the lock of `cairn up`, gives a message that names the directory. The node still does not start. It costs nothing.
An independent tester of fixes, a model, found that a single node's log reported it with SQLite's own error, and that `cairn key replace-secrets` did not explain it. Both now do.
With a few kilobytes free a node starts, and its shards restart, logging `ENOSPC`, for as long as the disk is full.

**Test.** `tests/node/test_start_on_a_full_disk.py`, seen to fail without the fix.
