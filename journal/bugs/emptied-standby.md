# A standby that was emptied opened shards of its own

**Found by** an independent tester of the operator's tools, a model: `operations/emptied_standby_never_catches_up`.

**How it showed.** A paired standby started with an empty `nodes/`. `cairn move start` then never returned, or failed with an internal error.

**Cause.** Workers took `is_adopted` in `cluster.json` to mean paired, and so ran on a log with no seal. The copy was then appended to their records.

**Fix.** Only the terms in the log say that a standby is paired, and its name and shards always follow them. Pairing refuses a log that already has records.
A cluster that is known to have run now refuses to start empty at all, so this matters for directories from earlier releases.

**Cost.** The workers of a cluster that was moved into read one more key before they start.

**Test.** `test_a_standby_that_was_emptied_is_paired_again` in `tests/move/test_move_after_a_rollback.py`.
