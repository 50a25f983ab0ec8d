# A late answer showed redacted text

**Found by** an independent tester, a model: `record/late_answer_shows_redacted_text`.

**How it showed.** A shard answered too late for one sync. The next sync got that answer, with a message that had been redacted since.

**Cause.** The session kept the answer and never judged it again.

**Fix.** An answer to an earlier request is asked again if its rooms have had a redaction, if the front's lease has lapsed, or if it has a room that was left. A
change of the ignore list or of push rules also asks again. Sliding sync and push share the code.

**Cost.** A repeated question is waited for up to 3 s, so that a slow shard's rooms are not put off for ever.

**Test.** `tests/client/test_redacted_text_is_never_served.py`.
