# Silent events hid an unread message

**Found by** an independent tester, a model: `known/k29_unread_message_not_counted`.

**How it showed.** A message stopped counting once 200 reactions followed it, so its room looked read. And 150 unread messages count as 100.

**Cause.** Counts came from the newest 200 events, silent ones included, and have a cap.

**Fix.** If few of those notify, the newest 2,000 are searched. That first fix only moved the limit, so each room now also keeps a bit for each event that notifies by the
predefined rules (`rooms/notifications/loud.py`), which finds them at any depth. Events from before the upgrade have no bit, and are still found only among the newest 2,000.

**Cost.** Every event is classified as it arrives, and one that notifies rewrites a 16-byte row (table 225). A cold count in a room of mostly silent events reads up to 2,200.

**The cap** has [a file of its own](unread-counts-stopped-at-100.md).

**Test.** `tests/client/test_unread_counts.py`, and `tests/rooms/test_unread_behind_silence.py`, which was seen to fail without the bits.
