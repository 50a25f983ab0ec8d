# Updates of keys kept every message from a healthy server

**Found by** an independent tester of [the fix for late updates](late-device-update.md), a model. It came with that fix, and was never released.

**How it showed.** Three members renamed a device once a second, and a peer took 0.4 s for a transaction. Another member's message was not sent until they stopped, 75 s later.

**Cause.** An update travels alone and EDUs went first, so nothing else left while an update was at the head of the queue. And the queue grew for as long as updates came faster than round trips.

**Fix.** Events, receipts and typing that were queued before the first update go before it. The message then took 1.2 s.

**Option that lost.** Skipping a member's older updates for a server that lags. It [hid a last sign-out](skipped-update-hides-sign-out.md).

**Test.** `test_a_message_waits_for_no_update_that_was_queued_after_it` in `tests/federation/test_late_copies_of_key_updates.py`, seen to fail without the fix.

**Passing.** Once an update has waited 2 s, every other transaction carries the events and to-device messages that other members have queued behind it. Nothing is skipped, and each room and each member keep their order. The updates then drain at half the speed while others are sending.
The last two tests in that file were seen to fail without it. On real servers, a message behind 60 updates at 1 s each now comes within 10 s.

**Still open**, as `key-update-backlog`. The member's own messages wait one round trip for each update, and so do later events in those rooms. Letting them pass would show a peer messages from a device that it has not heard of. `tests/known_bugs/federation/test_key_update_backlog.py` shows it.
Receipts, typing and presence never pass, as an independent tester of fixes, a model, showed: 22 s behind 50 updates. No fix was tried. `tests/known_bugs/federation/test_receipt_waits_for_key_updates.py` shows that.

**In 0.6.0** this gave way to [stored batches](../key-updates-in-batches.md), which closes what is called open here. The tests named above were rewritten with it.
