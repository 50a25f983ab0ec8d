# One 404 from a push gateway dropped a round of notifications

`clients/push_dropped_after_one_404`, found by an independent tester of clients, a model, and K15 from the project's own papers.

**How it showed.** A proxy answered one request with 404. That notification and two more were never sent. Five failures in a row lost a round too.

**Cause.** Most statuses were taken as final, the round ended at its first failure, and its progress was saved regardless.

**Fix.** Every failure is tried again, behind the round's other messages. After five in a row a mere count is sent. If that fails too, the pusher starts again from its saved progress,
so a gateway that returns gets what is still unread, as it is then. A message is given up only if it is refused between two counts that are taken.

**Cost.** A gateway that is gone for good is tried for ever, about six times in 82 s, while something is unread. A part of a round may be sent twice.

**Option that lost.** Keeping owed messages in memory: hours later they could carry text that has since been redacted.

**Test.** `tests/client/test_push_retries.py`.
