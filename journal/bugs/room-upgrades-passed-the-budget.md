# Upgrades of rooms passed the budget

`move/upgrades_pass_budget`, found by an independent tester of 0.6.0, a model.

**How it showed.** Ten members who kept upgrading rooms took 56 MB of a budget of 50.

**Cause.** A request of 20 bytes copied 360 kB of state, and the lane was charged for the request.

**Fix.** An upgrade waits in the lane for all that it will copy, before it makes the new room.

**Test.** `test_an_upgrade_waits_in_the_lane_for_the_state_that_it_copies` in `tests/budget/test_pacing.py`.
