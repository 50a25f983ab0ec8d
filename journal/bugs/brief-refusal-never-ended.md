# A minute of refusals never ended

**Found by** an independent tester of fixes, a model: `refusal_never_ends`. A developer found the second case.

**How it showed.** A transaction had two redactions past the anchor horizon. One target was given but lacked an auth event, and the other got a 503. Every retry got a 429, which stops all that the server sends. So did every retry of a server that retried less than hourly, for redactions or receipts.

**Cause.** Any copy began a new minute, even one that was not stored and so was fetched at each retry. And the hour of rest ran out whether or not the server had got through.

**Fix.** Only a stored copy begins a new minute. The rest cannot end before the server has been let through. It lasts an hour from the first refusal, or four times the server's delay if that is longer, so that two shards do not refuse it by turns.

**Cost.** A server that was slow to retry is not waited for again as soon.

**Tests.** `tests/rooms/test_waiting_for_a_redacted_message.py`, and `test_a_server_that_retries_less_than_hourly_gets_through` in `tests/rooms/test_early_receipts_in_a_full_share.py`. Both were seen to fail without the fix. The tester's script now gets its 200 after a minute.
