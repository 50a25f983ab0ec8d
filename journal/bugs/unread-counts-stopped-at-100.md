# Unread counts stopped at 100, and one that rose by unmuting came late

**Found by** independent testers, models: `known/k29_unread_message_not_counted` (K29), and a case of unmuting.

**How it showed.** 150 unread messages counted as 100. After a room was unmuted, its count came only with its next news.

**Cause.** Counts were made by reading events, so they had a cap. After a change of rules only rooms that had a count were counted again, and only a fall was sent.

**Fix.** A message that notifies by the predefined rules sets a bit in a row for its thread and its block of 128 events (`rooms/notifications/tallies.py`, table 250), and a redaction clears it.
A count adds the bits past the member's marks to the events that it has judged. After a change of rules every room is counted again, and sent if its count differs.

Two kinds of member were still capped at first, and no longer are. Rules that only notify, such as keywords, cannot silence a message that has a bit, so the bits hold for them.
And each row says who sent each message, as a 32-bit hash for each sender and a byte for each event, so the bits of ignored senders are masked.

**Cost.** The senders add one to six bytes an event, until it is compacted. One more small row is rewritten for each such message. A count in a room with 100 unread events or more reads up to 2,048 rows, and no more events than before.

**Members' own rules, in 0.6.0.** The bits say nothing of what a member's rule silences or adds, so those counts stopped at 100 or missed keywords. Now the events behind the newest are judged once for each distinct set of rules
(`rooms/notifications/verdicts.py`). A set is first reduced to what bears on the room, without the two rules that name the member, so members with equal settings share verdicts, and a muted or mentions-only room needs none.
Mentions are judged for each member. One that drops out of their last 20 leaves a bit until the cut (`mentions.py`).

A call judges at most 4,096 events, and a worker 2,000 a second. The front asks again for an unfinished count, and sends the room when it is finished.

| Option that lost (reasoned) | Why |
|---|---|
| Judge each event for each member as it arrives | Work and writes for members who never look |
| Store the verdicts | Any member could fill the disk by changing rules. In memory, they cost a new scan after a failover |
| Scan in a task of the shard's | It needs a queue, a bound, and a way to tell one member's devices. Asking again uses the admission queue's turns, and ends when nobody syncs |
| A row for each mention | Every mention would write a new row. Few members have over 20 unread |

`loud.py` stays. Counts no longer need it, but pushers and `/notifications` find a message behind silent events with it.

**Counts that were too low.** A second reader, a model, found five cases in that design.

| Case | Seen | Now |
|---|---|---|
| An unfinished count was sent, and fell at each failover | 4,296 for 4,800 | It is left out. A sync that must be up to date waits up to 15 s, if that can be enough |
| A badge lacked the rooms of a shard that was slow or had no owner | 283 requests to a gateway, in a crowd with a failover | It is left out, and sent alone once known |
| Only 100 threads were in the total | 100 for 110 | The others share one entry |
| Marks in 100 threads hid all older replies, and 1,024 rows were read at most | 100 for 1,300 | Only replies before the oldest kept mark are left out. Sums of 16,384 events are cached in place of the cap |
| A keyword behind 300 messages was counted, and never pushed or listed | With a gateway that was down meanwhile | Pushers and `/notifications` read the verdicts |

Making every sync wait lost: a million unread events would hold a member's messages for eight minutes. The price of leaving a count out is that a new device shows none meanwhile, and an old one shows its last.
So that one long count cannot keep others unknown, each call may judge 256 events beyond the worker's rate. A span with a mention of the member is still read row by row. None of this was timed at millions of events.

**What remains.** Mentions that 0.5.0 had already dropped from the last 20 count as plain messages.
A sender whose hash equals an ignored one's is left out with them.

**Test.** `tests/rooms/test_counts_by_own_rules.py` compares thirteen sets of rules with judging every event. Before it came `tests/rooms/test_large_unread_counts.py`, and the last two in `tests/client/test_unread_counts.py`. They were seen to fail without the fix, but for the cases of silencing rules, which guard its limit.
`test_a_mention_outlasts_the_newest_events` asserted the cap, and now asserts the true count.

## Marks in many threads

A room kept where a member last spoke in 100 threads, and their receipts for 200. Older marks were deleted, and all replies before the oldest kept mark then counted as read. With marks in 400 threads, counts were 337 for 551, 267 for 358 and 18 for 82.

**Fix.** A mark that leaves either list goes to a table, until a cut passes it (`rooms/notifications/earlier_marks.py`). A count looks up only the threads that it meets, and only for a member whose list is full.
A receipt for a thread that does not exist is still dropped, as receipts have no rate limit.

| Option that lost (reasoned) | Why |
|---|---|
| Lists with no bound | Each reply would rewrite, and each count read, all of a member's marks |
| A row for every mark, and no lists | Every member would pay a read for each unread thread, and counts would wait for a migration of all marks |

**The upgrade.** Where a member spoke is found again by reading the room's events once. Until that is done, such a member's room has no count, as for own rules.
A deleted receipt cannot be found again: it was in no event, and a private one was sent to nobody. Two pasts, with and without it, leave the same disk, so any count is wrong for one of them.
Those replies stay read, as the member last saw them, and that line no longer moves.

**Cost.** Two small rows for each such mark, and one read for each thread with replies past the member's last unthreaded receipt. Not timed.

**Test.** `tests/rooms/test_counts_in_many_threads.py`. Its first three cases were seen to fail.

**Checked** by a second reader, a model, who upgraded a running 0.5.0 with four rooms of 200 to 300 threads, and read the counts from `/sync`:

| The member's marks | True | 0.5.0 | Upgraded |
|---|---|---|---|
| Replies | 186 | 49 | 186 |
| Replies and receipts | 196 | 69 | 196 |
| Receipts in over 200 threads | 179 | 88 | 147 |
| Replies, of which they redacted some | 112 | 43 | 138 |

The proof for the third row holds. The fourth was a bug: a redaction erases a reply's thread, so the migration missed it. The tallies still name the thread of each message that notified, and it is now taken from them.
A redacted event that never notified has left its thread nowhere, so the proof for receipts covers it.
