# `cairn node add` cut history

`move/node_add_cuts_history`, found by an independent tester of moves and the budget, a model.

**How it showed.** A fourth node took the room for history from 146 MB to 84 MB, with no word.

**Cause.** Each node's log comes out of the same budget, and the number of nodes sets the parity. Nothing looked at either.

**Fix.** `add` and `remove` ask the meter what its last readings would be with the new roster. On a loss they name the budget that avoids it. A terminal is asked, and a script is refused without `--yes`. If the cluster cannot be measured they refuse too.

**Cost.** A script that adds a node to a full cluster raises the budget first. `--yes` keeps the removal of dead nodes possible.

**Test.** `test_a_new_node_is_refused_if_its_log_would_take_the_room_of_history` in `tests/budget/test_no_unasked_cuts.py`.
