# A shared read of the log was logged as an error after its caller had left

**Found by** a developer, a model, who read every shielded task in search of `hang-ups-log-errors`.

**How it showed.** In a test, the only caller of a `GroupRead` was cancelled and the read then failed. asyncio logged `Task exception was never retrieved`.

**Cause.** A shield stops watching its task once its caller has left. `SameTurnRead` allowed for that, and `GroupRead` did not.

**Fix.** Both start their task with `runtime.tasks.unwatched`. It costs one callback for each read.

**What remains.** Nothing shows that this is the message that was seen under overload, and uvloop's `Fatal error on SSL protocol` is untouched. So the issue stays suspected.

**Test.** `test_a_shared_read_that_fails_after_its_caller_has_left` in `tests/cluster/test_expected_faults_are_quiet.py`, which failed before the fix.
