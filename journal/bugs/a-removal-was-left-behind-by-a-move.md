# After a removal during a move, the signing key was never rotated

**Found by** an independent tester, a model: `move/removed_machine_keeps_live_key`.

**How it showed.** The new cluster went on signing with the key that the removed machine had, and was healthy.

**Cause.** The debt was in the old cluster's roster, which no longer rotates anything.

**Fix.** The new cluster already hears of each of the old one's lists of keys. It notes the list at the move's start, and once it serves, rotates the key for any later one. That covers a removal from the retired cluster too.

**Options that lost.** Rotating after every move from a cluster that has ever lost a node would change keys that a move promises to keep.

**Cost.** A server that 0.6.0 moved from such a cluster rotates its key once, at level 7.

**Test.** `tests/move/test_a_removal_follows_the_server.py`, which failed without the fix.
