# A server that spoke while it was cut off was refused its path

**Found by** an independent tester, a model: `speaker_is_denied_the_path`. No release had it.

**How it showed.** A server was away for seconds, across a cut, and its user spoke meanwhile. It then got the compacted answer for the copies that had been kept for it.

**Cause.** A server with no debt was served copies only if it named an extremity behind the cut. Its own new message had a later number.

**Fix.** Its extremities are followed back. It is served unless each leads to an event of ours or to the cut's own extremities.

**Test.** `test_it_is_served_to_one_that_has_spoken_from_behind_the_cut` in `tests/federation/test_paths_through_a_cut.py`.
