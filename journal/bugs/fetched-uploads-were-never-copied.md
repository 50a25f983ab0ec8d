# Uploads that were fetched on the cutover's advice were lost

**Found by** an independent tester of moves from Synapse, a model: `fetched_uploads_never_copied`. Another, also a model, found `quarantine_during_copy_blocks_move`.

**How it showed.** The cutover named `missing-files`. Once the files were in place it named no loss, and they gave 404. Apart from that, a file whose quarantine was copied before its bytes made every later command fail.

**Cause.** The loss was counted in Synapse's folder, and nothing returned to a file that had been passed over. A quarantine refuses a file's bytes.

**Fix.** The loss is now what [the comparison](../comparing-an-import.md) finds lacking in the shards, after copying it again. A file that has grown is replaced. A file's quarantine is copied after its bytes. Accepting a loss lapses when more of it is found.

**Cost.** Files that 0.6.0 left behind cannot be copied after its cutover.

**Test.** `test_uploads_that_are_fetched_after_the_first_copy_come_along` and `test_accepting_one_missing_file_does_not_accept_the_next` in `tests/importing/test_nothing_is_lost_in_silence.py`, which failed without the fix.
