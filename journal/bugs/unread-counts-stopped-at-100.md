# Unread counts stopped at 100, and one that rose by unmuting came late

**Found by** independent testers, models: `known/k29_unread_message_not_counted` (K29), and a case of unmuting.

**How it showed.** 150 unread messages counted as 100. After a room was unmuted, its count came only with its next news.

**Cause.** Counts were made by reading events, so they had a cap. After a change of rules only rooms that had a count were counted again, and only a fall was sent.

**Fix.** A message that notifies by the predefined rules sets a bit in a row for its thread and its block of 128 events (`rooms/client/tallies.py`, table 250), and a redaction clears it.
A count adds the bits past the member's marks to the events that it has judged. After a change of rules every room is counted again, and sent if its count differs.

Two kinds of member were still capped at first, and no longer are. Rules that only notify, such as keywords, cannot silence a message that has a bit, so the bits hold for them (`Rules.may_silence_in`).
And each row says who sent each message, as a 32-bit hash for each sender and a byte for each event, so the bits of ignored senders are masked.

**Cost.** The senders add one to six bytes an event, until it is compacted. One more small row is rewritten for each such message. A count in a room with 100 unread events or more reads up to 2,048 rows, and no more events than before.

**What remains.** The bits say nothing for a member with a rule that bears on the room and silences events. Each unread event must then be judged: either at each count, without bound in a busy room,
or as it arrives, once for each local member. Neither was built, and those counts still stop at 100. Highlights behind the newest 200 events are the last 20 of each kind, and a keyword's are not found there.
A sender whose hash equals an ignored one's is left out with them.
A member with marks in 100 threads may have lost older marks, so only their main thread is counted from the bits. Messages from before the upgrade have none.

**Test.** `tests/rooms/test_large_unread_counts.py`, and the last two in `tests/client/test_unread_counts.py`. They were seen to fail without the fix, but for the cases of silencing rules, which guard its limit.
`test_a_mention_outlasts_the_newest_events` asserted the cap, and now asserts the true count.
