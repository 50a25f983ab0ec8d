# `move abort` and `move cutover` took a standby for the old cluster

**Found by** an independent tester of moves, a model: `move/abort_on_standby_reports_success` and `move/cutover_hangs_without_a_move`.

**How it showed.** On a standby, `abort` said that no move was under way while one went on. `cutover` never returned there, or on a cluster that had been moved into.

**Cause.** Only `start` checked which cluster it had. The wait for the copy ended for a list of phases that lacked two.

**Fix.** The one function by which commands read the move's state refuses a standby. The wait ends unless a move is under way.

**Cost.** None.

**Twins.** `cutover` went on when the new budget could not be checked, and now refuses. `move status` on the new cluster gave `is_active` from the handover alone. It now needs every shard to be served.

**Test.** `test_commands_on_the_wrong_cluster_are_refused` in `tests/move/test_move_has_one_signer.py`.
