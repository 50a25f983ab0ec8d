# Erasures of imported accounts were unfinished

**Found by** 0.6.0's own manual, for an erasure during the move. `erased_account_keeps_phone_and_hash` is from an independent tester of operators' tools, a model.

**How it showed.** Members could read messages that Synapse had hidden from them, if their join was copied before the erasure. An account that was closed later kept its phone number and old password hash on disk.

**Cause.** Cairn's erasures spare those who had joined by then, and imported ones were dated by the copy. Closing an account did not know the table of held rows.

**Fix.** An imported erasure counts from position 0, which gives Synapse's rule. Closing empties that table. Migration 131 does both for earlier moves.

**Cost.** The migration knows the import's erasures by their era, which a shard forgets after 512 openings.

**Test.** `test_an_erasure_during_the_copy_hides_what_synapse_hides` in `tests/importing/test_flags_keep_their_meaning.py`, which failed without the fix. The rest is in `tests/importing/test_upgrade_after_moving_in.py`.
