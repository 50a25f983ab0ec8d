# A repeated redaction was answered early

**Found by** an independent tester, a model: `record/repeated_redaction_answers_early`.

**How it showed.** A repeat of a redaction got its 200 while a front that was cut off still served the text.

**Cause.** The repeat returned the remembered event at once, while the first request still waited for that front's lease to end.

**Fix.** It waits for the shard's effects, as repeated state events do. Edits and replies take the same path.

**Cost.** A repeat may wait as long as the first request.

**Test.** `tests/client/test_redacted_text_is_never_served.py`.
