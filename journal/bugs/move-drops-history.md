# A move to an equal budget dropped a fifth of the history

`move/move_drops_history_unrefused`, found by an independent tester of moves and the budget, a model.

**How it showed.** Neither `start` nor `cutover` objected, though the new cluster had larger shares, or the old one had none set aside.

**Cause.** The check was skipped if the new budget was no smaller. The room for history also depends on the shares and the outage's reserve.

**Fix.** The old cluster sends its measured room. What it keeps must fit the new room within a tenth, and the refusal names a budget that is enough.

**Cost.** Each look at a move's status surveys the old cluster's shards.

**Test.** `test_a_move_to_the_same_budget_with_larger_shares_is_refused` in `tests/budget/test_no_unasked_cuts.py`.

**It then refused an equal cluster.** A tester, a model, saw "room for 131.86 MB, and they take 150.69 MB there", at the budget and under heavy writes.
The new cluster guessed the holdings from the size of the copy, as one shard with one huge snapshot, and with segments and garbage counted as lasting.
It is now sent the old shards' own surveys, so equal clusters compute equal figures, and only the share that the old one would keep must fit (`tests/move/test_room_in_the_new_cluster.py`).
