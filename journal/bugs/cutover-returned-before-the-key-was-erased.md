# A cutover returned while the old cluster still held the signing key

**Found by** the project's own tests, which were then made to wait for up to 30 s (T3).

**How it showed.** Now and then the key was still on the old disks when `cairn move cutover` had returned.

**Cause.** Each old node erases the key when it sees the handover, and the command waited only for the new cluster.

**Fix.** It also waits until no old node that answers holds the key, for up to 15 s, and names the nodes that were not seen without it.

**Tests.** Those in `tests/move/` and `tests/operations/test_key_rotation.py` assert the erasure at once again. The old failure was a race, and was not provoked anew.
