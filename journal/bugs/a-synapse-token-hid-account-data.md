# A sync token from during a move hid later account data

**Found by** an independent tester of moves from Synapse, a model: `account_data_never_synced`.

**How it showed.** A device synced during the copy, and was never told of account data that changed afterwards.

**Cause.** Such a token's to-device position stands for the whole account stream. Shards passed that counter only when a command began, and it outran them.

**Fix.** They pass it again before each batch of changes is copied.

**Cost.** One call to every shard for each batch, if the counter has moved.

**Test.** `test_a_token_from_during_the_copy_brings_later_account_data` in `tests/importing/test_nothing_is_lost_in_silence.py`, which failed without the fix.
