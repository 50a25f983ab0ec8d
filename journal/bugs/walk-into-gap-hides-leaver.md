# A late event hid what a departed member had said in an open gap

**Found by** an independent tester of the fixes, a model: `rooms/walk_into_gap_hides_leaver`.

**How it showed.** A server's catch-up cited messages that lay in a gap. Their sender had left since, and all twenty stayed hidden.

**Cause.** They were fetched as parents of a live event, and so soft-failed by the current state. When they moved into the gap, only those that scrollback had fetched were judged again.

**Fix.** Whatever moves into a gap is judged again by the state at that gap's opening (`latecomers.is_excused`), whichever way the event that moves it came. The ID of the gap's missing parent proves that they are that old.

**Cost.** One check for each soft-failed event that moves. They stay hidden until the gap is filled down to them, and for good if the event that opened the gap was not accepted.

**Test.** `test_what_came_live_is_judged_again_once_it_proves_to_lie_in_a_gap` in `tests/rooms/test_bans_hold_across_gaps.py`.
