# One unreadable file stopped every node

**Found by** an independent storage tester, a model: `storage/unreadable_log_file_stops_every_node`.

**How it showed.** After a power cut, one node could not read a write-ahead file. No node started the log.

**Cause.** Its testimony raised, which reached each peer as a 500, and `ask_each` let that end the peer's whole round.

**Fix.** A copy that cannot be read is no copy, and its node says why. A peer's error is that peer's silence. Silence alone would not have done, as the others would wait for the node.

**Cost.** None.

**Test.** `test_a_file_that_one_node_cannot_read_stops_no_other` in `tests/node/test_node_log_restarts.py`.
