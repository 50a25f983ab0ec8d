# A dead node's log kept its part of the budget

`known/k51_one_dead_node_stops_sends`. 0.6.0's manual admitted the wait, and a tester, a model, reproduced it.

**How it showed.** With one of three nodes dead, a full budget of 1,200 MB and no share for uploads, all sends got a 429, though the dead disk was written off.

**Cause.** The write-off freed that disk's data, but not the 300 MB set aside for its log. That was as much as the whole space for data.

**Fix.** It frees both. History's room does not change, so the node's return cuts nothing.

**What is left.** On a large budget the log's part is small. Sends there still wait out the first day if new blobs, at 2 bytes for 1.5, use up the outage's room and the unused shares within it. By the arithmetic that takes replacing over a third of all history in that day.

**Option that lost.** Cutting history sooner. Sends can be repeated, and messages cannot be brought back.

**Test.** `test_a_disk_that_is_written_off_gives_up_its_logs_part_too` in `tests/budget/test_meter.py`.
