# A member on Dendrite got a 500 for the page that reached a cut

**Found by** a tester, a model, with Dendrite 0.13.8.

**Cause.** `/backfill` gives a 404 when nothing remains, so that Synapse asks another server. Dendrite fails its member's whole page if its servers give an error and no event.

**Fix.** Before that 404, we ask the server for its `/version`, once an hour, and give Dendrite an empty list with the compacted answer. An empty list for all would stop the others from asking elsewhere.

**Test.** `tests/federation/test_backfill_at_a_cut.py`, with a scripted server of that name. No real Dendrite was run on the fix.
