# A moved reply outlived its redaction

**Found by** an independent tester, a model: `clients/moved_reply_outlives_redaction`.

**How it showed.** A late link moved a thread's reply in the timeline. After its redaction it was still listed and counted.

**Cause.** Relations are indexed by their place, and a move ran no indexer.

**Fix.** A move now runs indexers, and the row follows its event, which also mends the order of `/relations` and `latest_event`. Removal also looks under the
places that an event has left, for rows from before this fix and for events that move behind the cut.

**Cost.** Each moved event is read once more.

**Test.** `tests/client/test_relations_that_arrive_out_of_order.py`.
