# An expired message got a plain 404 once it was redacted

**Found by** an independent tester of federation, a model: `expired_message_gets_plain_404`.

**How it showed.** The signed answer for an expired message became a bare 404 after its remote sender redacted it.

**Cause.** The copy that was fetched to learn its sender was an outlier, and a hidden event has no signed answer.

**Fix.** A hidden outlier gets the answer of an ID that is not stored.

**Cost.** None.

**Test.** `test_an_expired_message_keeps_its_signed_answer_once_redacted` in `tests/federation/test_past_the_horizon.py`, which failed without the fix.
