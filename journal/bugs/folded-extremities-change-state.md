# With many extremities, the current state was not their resolution

**Found by** an independent rooms tester, a model, from known bug K19: `rooms/k19_folded_extremities_change_state`.

**How it showed.** Among 113 forks, a moderator's topic had beaten the administrator's. The moderator's demotion then brought back neither.

**Cause.** Past 32 parked states, all were taken to be the current one, which forgot the values that had lost.

**Fix.** The fold is now [only a last resort](unmergeable-forks-exhaust-memory.md). Past 256 states, where no member may send an empty event, a member's join is repeated to merge them. Folded rooms are unfolded after the upgrade (`rooms/compaction/folds.py`). `cairn verify` names one with over 2,000 states, which stays folded.

**Cost.** By [the earlier measurements](../parked-extremities.md), about 4 ms for each event at 300 states instead of 1. A merge adds one state event for nine forks. Forks behind a cut cannot be cited, so their states stay until another server cites them.

**Tests.** In `tests/rooms/test_room_extremities.py`, the test that asserted the fold's result now asserts the specification's, and the flood no longer expects at most 32 states.
`test_many_different_states_are_merged_though_no_member_may_speak` bounds them instead. `test_repairing_extremities.py` has the repair.
