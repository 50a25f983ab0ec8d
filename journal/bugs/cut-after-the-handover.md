# A cut in one direction stopped both clusters

**Found by** an independent tester of moves, a model: `move/cut_after_handover_stops_service`. The manual had admitted it.

**How it showed.** The link from the old cluster to the new was cut just after the handover. Neither took a send in 75 s, though the other direction worked.

**Cause.** The handover was only ever pushed.

**Fix.** A standby that has been sent the key asks the old cluster for the handover every second, and checks it by its grant as before. A retired front that restarts opens its gateway again.

**Cost.** One small call and one read of the log a second, for each front of a standby.

**With both directions cut, the stop is inherent.** Take the last message without which the new cluster would not start, and two runs that differ only in whether it arrived before the cut.
The old cluster sees the same in both. If it serves again, the first run has two signers. So it must wait in both, and in the second the new cluster waits too, by the choice of that message.
Acknowledgements and leases only change which message is the last. A third party is another route, and can be cut as well. The best is that any one route suffices, the operator included:
`test_clusters_that_are_cut_apart_wait_for_the_operator` asserts that. A second reader, a model, checked this proof, and it holds.

**Twins.** A standby's fronts kept the old cluster's first addresses. They now follow `cairn move start`.

**Test.** `test_a_standby_that_is_not_told_asks_for_the_handover` in `tests/move/test_move_has_one_signer.py`.
