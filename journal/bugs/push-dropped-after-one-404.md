# One 404 from a push gateway dropped a round of notifications

`clients/push_dropped_after_one_404`, found by an independent tester of clients, a model, and K15 from the project's own papers.

**How it showed.** A proxy answered one request with 404. That notification and two more were never sent. Five failures in a row lost a round too.

**Cause.** Most statuses were taken as final, the round ended at its first failure, and its progress was saved regardless.

**Fix.** After any failure the pusher rests, and starts again from its saved progress, remembering what was taken and the last badge. So a gateway that returns gets what is still unread, as it is then.
A message is given up only after three answers of 400 or 413 from a gateway that has taken another.

**Cost.** A gateway that is gone for good is tried for ever, with up to three requests every 16 s, while something is unread. While one message keeps failing, others can wait that long.

**Option that lost.** Keeping owed messages in memory: hours later they could carry text that has since been redacted.

**Test.** `tests/client/test_push_retries.py`.
