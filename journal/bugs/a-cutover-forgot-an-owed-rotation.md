# A cutover forgot a rotation that was owed

**Found by** a tester of moves, a model.

**How it showed.** A node was replaced during a move, the cutover followed, and the old cluster was switched off before it had shut the machine out. The signing key was never rotated.

**Cause.** The new cluster learnt of a removal only from the old one's new list of keys.

**Fix.** From level 7, the cutover's command tells it of an unfinished removal. It stores that, and rotates the key once it serves. If the list still comes, it rotates again.

**The option that lost.** Refusing the cutover: `--force` would pass it, and a removal can wait for a node for ever.

**Test.** The second in `tests/move/test_a_removal_follows_the_server.py`.
