# A cluster that was moved or restored into did not guard its key

**Found by** the developer who fixed [a-damaged-signing-key-was-used.md](a-damaged-signing-key-was-used.md), a model, as what that fix left.

**How it showed.** With the key file changed after a cutover, `cairn backup` stored the wrong key. A rotation or the next move would have used it too.

**Cause.** Such a cluster had no digest of its key. Only a starting front compared the file with the key that was handed over.

**Fix.** Once a front has installed that key, it writes the digest to `cluster.json`. The write takes a lock, so it is retried in the background, and a cutover never waits for it.

**Cost.** A node of such a cluster now refuses to start with a changed key, as any other does, where its front used to put the key back.

**Test.** `test_a_decayed_copy_and_a_stray_key_are_put_right` in `tests/move/test_move_hands_over_whole.py`. It failed without the fix. A restore takes the same path.
