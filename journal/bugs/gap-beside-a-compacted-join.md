# A gap beside our compacted join never closed

**Found by** a tester, a model: `gap_beside_compacted_join_never_closes`.

**How it showed.** A late message cited an ancestor of our join, which a cut had passed. Its gap said for good that no server could fill it.

**Cause.** That parent belongs behind the cut, where scrollback stored nothing.

**Fix.** From level 7 it stores an event there if that closes a gap after the cut. The event is not shown, and its ancestors are not stored.

**Test.** `tests/federation/test_gap_beside_a_compacted_join.py`, which was the expected failure.
