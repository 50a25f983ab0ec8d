# Large bodies on their way took the disk to five times the budget

`move/parallel_large_writes_pass_budget`, found by an independent tester of moves and the budget, a model.

**How it showed.** 180 writes of 480 kB over slow uplinks all got a 200, in a budget of 30 MB.

**Cause.** A request was admitted for at most 64 KiB before its body came, and was not checked again.

**Fix.** Once its body has come, a request waits for the rest of its true size, which also covers bodies with no length. Charging the claimed length at once would let one false header hold up everybody.

**Test.** `test_a_large_write_waits_for_room_again_once_its_body_has_come` in `tests/budget/test_pacing.py`.
