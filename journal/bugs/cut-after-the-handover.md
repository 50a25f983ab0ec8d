# A cut in one direction stopped both clusters

**Found by** an independent tester of moves, a model: `move/cut_after_handover_stops_service`. The manual had admitted it.

**How it showed.** The link from the old cluster to the new was cut just after the handover. Neither took a send in 75 s, though the other direction worked.

**Cause.** The handover was only ever pushed.

**Fix.** A standby that has been sent the key asks the old cluster for the handover every second, and checks it by its grant as before. A retired front that restarts opens its gateway again.

**Cost.** One small call and one read of the log a second, for each front of a standby.

**Still open.** With both directions cut, neither side can know whether the last message arrived, so any timeout would allow two signers. `cairn move activate` carries it by hand.

**Twins.** A standby's fronts kept the old cluster's first addresses. They now follow `cairn move start`.

**Test.** `test_a_standby_that_is_not_told_asks_for_the_handover` in `tests/move/test_move_has_one_signer.py`.
