# The old cluster went on signing after the handover

**Found by** an independent tester of moves, a model: `move/old_cluster_keeps_signing`.

**How it showed.** With a slow upload open, an old front sent a signed transaction 11 s after the cutover, with its key file gone.

**Cause.** A front's background work ended only once no write was open, and the key stayed in memory for good.

**Fix.** Standing services, and every task that they started, end at the handover: the sender, pushes, errands, gap filling and compaction. The key is dropped when the open writes have ended,
or after 10 s. A write that needs it later is asked again of the new cluster. Uploads run to their end.

**Cost.** None that was measured.

**Options that lost.** Cancelling all of the front's tasks, as open writes wait on some. Ending uploads, as no request may fail in a cutover.

**Test.** `test_an_open_write_keeps_neither_services_nor_the_key` in `tests/move/test_move_has_one_signer.py`.
