# One member's large entry stopped a move from Synapse, or vanished

**Found by** an independent tester of moves from Synapse, a model: `one_member_blocks_the_move` and `large_account_data_dropped`.

**How it showed.** A filter of 9 MB, or a profile of 300 large numbers, made every `start` fail and named nobody. Account data of 1.1 MB was dropped without a word.

**Cause.** Only account data had a bound, which measured Synapse's escaped form and counted nothing. PostgreSQL spells `1e308` in 309 digits.

**Fix.** Each entry is measured as Cairn stores it, and is passed over only if no step of a shard can hold it. Then [the comparison](../comparing-an-import.md) names its member under `uncopied-data`. Numbers get their short form back. Any other failure names its subject.

**Cost.** Entries of over 3 MiB are still lost, by name: a step may write 4 MiB.

**Test.** `test_what_is_too_large_is_named_and_stops_nothing` in `tests/importing/test_nothing_is_lost_in_silence.py`, which failed without the fix.
