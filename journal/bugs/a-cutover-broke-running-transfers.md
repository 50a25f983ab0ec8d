# A cutover broke running replies and uploads

`cutover_breaks_running_replies`, found by an independent tester, a model. 0.6.0 has it.

**How it showed.** On a slow link, a key backup, a room's state and a `send_join` answer stopped in the middle at the handover. An upload was taken to its last byte, and then got a 429.

**Cause.** Only the calls of an open write were relayed, and a streamed body calls shards after its handler has returned. An upload ends by confirming its sender through the sessions' feed, and no feed is relayed.

**Fix.** A streamed body counts as open until it is dropped. After a handover the sender is confirmed by one call to the new cluster.

**What is left.** The new cluster takes relayed calls for an hour. An answer to another server that holds our own events is signed as it is served, so it still breaks off when the old front forgets its key, within 10 s. A later tester found that. Keeping the key would let any slow reader prolong the time with two holders.

**Test.** `tests/move/test_transfers_across_a_handover.py`.
