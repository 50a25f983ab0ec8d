# Past the anchor horizon, a redaction missed a copy, or broke its path

**Fixed** before any release. Two finds by a tester of [paths through a cut](../paths-through-a-cut.md), a model.

**The cause.** With no anchor, the room had forgotten whose message it was, though the copy says so. And a redacted form that was fetched to learn that was stored as an outlier, which lookups preferred to the copy and walks pass over.

**The fix.** A copy is redacted for its own sender's server, is preferred to an outlier, and supplies the state at itself.

**Test.** `test_past_the_horizon_a_redacted_copy_still_links` in `tests/federation/test_paths_through_a_cut.py`.
