# A start on a full disk ended in a traceback

**Found by** a reviewer, a model. A developer showed it on a full tmpfs.

**How it showed.** `cairn node run` ended with a traceback for `ENOSPC`.

**Cause.** A starting node writes several small files, such as its lock, its mark and its certificate, and none of those errors was explained.

**Fix.** A full disk or quota anywhere in a node's start, or at the lock of `cairn up`, gives a message that names the directory. The node still does not start. It costs nothing.

**Test.** `tests/node/test_start_on_a_full_disk.py`, seen to fail without the fix.
