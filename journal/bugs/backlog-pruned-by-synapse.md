# Synapse threw away the queue behind a short outage or a replay

**Found by** an independent tester of clients and federation, a model. **Fixed within a bound.**

**How it showed.** A Synapse that restarted within `federation.patience` answered 200 to 300 messages and a redaction. It kept about 110, and served the redacted text. So it did with the events that had waited behind a replay.

**Cause.** [Only the replay was paced](long-replay-pruned-by-synapse.md). The live queue went back to back, and Synapse prunes a room's queue at 100.

**A first fix** paced only after a failed attempt or a catch-up, until the queue had grown by 50. An independent tester of fixes, a model, found five ways round it, and Synapse kept 113 to 154 of 300 or 400 each time:
a hang instead of a refusal, a failover, a second outage, a burst in other rooms, and events that [passed late updates of keys](key-updates-starve-messages.md).

**Fix.** Pacing follows from the queue. After any delivery, if what is unshown and queued could be over 90 in a room, each 40 of a room wait until the server shows them (`PacedBacklog`). Only what arrives during a wait counts as growth.
It stops for ten minutes at a page that is not shown, or after growth by 1,000 or for 20 s. A delayed delivery starts it again, twice at most, since an outage may be what hid the page.

**Cost.** A long queue drains at the speed at which the server stores it, with a request for `/event` or more for each page. A server that shows nothing delays it by 5 s in ten minutes, or by 15 s if it is also slow.
Other rooms and later updates of keys wait behind it: 75 s for 1,200 events, against 13.5 s unpaced. That is open as `paced-backlog` (`tests/known_bugs/federation/test_paced_backlog_holds_other_rooms.py`). Letting other rooms pass was not tried.

**Test.** The last in `tests/federation/test_long_catch_up.py`, and `tests/federation/test_paced_backlog.py`, seen to fail without the fixes. In each of the five cases a real Synapse now held every message and the redaction, in one run each.

**Still open**, as `cut-before-delivery`. While pacing is stopped (`tests/known_bugs/federation/test_unpaced_queue_is_pruned.py`), and when members outpace Synapse with no queue on our side, it can still prune. Those events are no debt, so a cut makes that final.
The same tester showed that Synapse's limit counts all senders: when three replay one room, it keeps each page's last event, and none notices. No fix was tried. `tests/known_bugs/federation/test_shared_queue_is_pruned.py` shows it.

**A regression,** found by a tester of the one rule, a model, who also gave the fix. A busy room's lag to a distant server grew without end, as a delivery was credited with its whole page though as much had arrived meanwhile. It now counts only what it gained on the queue (`test_nor_are_they_where_each_delivery_only_keeps_level`).

**In 0.6.0** this gave way to [keeping an event owed until it is shown](../owed-until-shown.md), which closes what is called open here. The tests named above were rewritten with it.
