# Retried pushes were stale, repeated or given up

`review/retried_push_has_redacted_text`, `push_repeats_for_ever`, `push_dropped_on_502` and `badge_stays_after_outage`, found by an independent tester of these fixes, a model.
The second came with [the first fix to pushes](push-dropped-after-one-404.md), and was never released.

**How it showed.** A retry carried text that had been redacted. Beside one refused message, others came again every 82 s. A message was given up after 81 s of 502s. A badge stayed after an outage.

**Cause.** Retries sent the bytes of the first try, a push with only a count was taken for proof that the gateway was up, and a fresh start forgot what had been taken.

**Fix.** There is one way to retry: starting afresh, with a memory of what was taken.

**Test.** `tests/client/test_push_retries.py`, and `test_a_retried_push_is_read_afresh` in `tests/client/test_push.py`.
