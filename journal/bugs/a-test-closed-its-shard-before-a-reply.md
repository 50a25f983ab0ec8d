# A test closed its shard before its own reply

**Found by** a full run of the tests, at a load of 170 on 32 cores.

**How it showed.** Two cases of `test_a_closing_shard_leaves_no_error_unread` ended with "The shard closed".

**Cause.** By reading: the test scheduled the closing from inside a call, and awaited that call. Its reply waits for any commit that is under way, such as a new shard's migrations, so the closing could come first. It did not repeat in 45 runs on a quieter machine.

**Fix.** The test has that reply before it starts the work that closes the shard. The work and the assertion are the same.
