# Updates of keys kept every message from a healthy server

**Found by** an independent tester of [the fix for late updates](late-device-update.md), a model. It came with that fix, and was never released.

**How it showed.** Three members renamed a device once a second, and a peer took 0.4 s for a transaction. Another member's message was not sent until they stopped, 75 s later.

**Cause.** An update travels alone and EDUs went first, so nothing else left while an update was at the head of the queue. And the queue grew for as long as updates came faster than round trips.

**Fix.** Events, receipts and typing that were queued before the first update go before it. The message then took 1.2 s.

**Option that lost.** Skipping a member's older updates for a server that lags. It [hid a last sign-out](skipped-update-hides-sign-out.md).

**Test.** `test_a_message_waits_for_no_update_that_was_queued_after_it` in `tests/federation/test_late_copies_of_key_updates.py`, seen to fail without the fix.

**Still open**, as `key-update-backlog`. A message waits one round trip for each update ahead of it, and the queue grows while updates come faster than that. `tests/known_bugs/federation/test_key_update_backlog.py` shows it.
