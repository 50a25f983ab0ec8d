# A join or knock got a false 403 while our transactions were late

**Found by** a model, by reading. It then showed with a Cairn and with a Synapse.

**How it showed.** Our last member invited another and left, and neither event had been delivered. Her knock and his join both got a 403.

**Cause.** A refusal was believed 10 s after a leave, and at once after an invite, whatever had been delivered.

**Fix.** If we made the member's last event, a server that has yet to take our events refuses nothing. The request waits 10 s, and then gets a 429. That needs level 7.

**Test.** `test_a_server_that_lacks_the_members_last_event_refuses_nothing` in `tests/membership/test_late_transactions.py`. All four cases failed without the fix.
