# Silent events hid an unread message

**Found by** an independent tester, a model: `known/k29_unread_message_not_counted`.

**How it showed.** A message stopped counting once 200 reactions followed it. And 150 unread messages count as 100.

**Cause.** Counts came from the newest 200 events, silent ones included, and have a cap.

**Fix.** Partial. If few of those notify, the newest 2,000 are searched for ones that do.

**Cost.** A cold count in a room of mostly silent events reads up to ten times as many.

**What remains.** The cap of 100, and a message behind 2,000 silent events. An exact count needs an index that every notifying event writes to, with corrections
for redactions, ignored users and each user's rules. That was not built.

**Test.** `tests/client/test_unread_counts.py`.
