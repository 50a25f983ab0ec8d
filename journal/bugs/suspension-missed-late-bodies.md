# A suspended moderator redacted others by sending the body late

**Found by** a tester of access, a model.

**How it showed.** The headers of a `/redact` and a `/leave` came before the suspension, and their bodies after it. Another member's message was redacted, and both reasons were shown.

**Cause.** These routes serve suspended members too, and read the standing from a copy that was made before the body.

**Fix.** A session has one `Requester`, which is updated in place, and again when a body has arrived. So no handler has an old `is_suspended` or `is_admin`. Reading again in each handler lost, as the next one would forget.

**Cost.** None. **Test.** `test_a_redaction_whose_body_comes_after_the_suspension_reaches_no_one_else` in `tests/moderation/test_sanctions.py`.
