# What outsiders can make the inbox keep

A server in no room could send events with made-up parents, or with no key. Each room and origin had a free first 128 KiB and a
quota of at least 4 MiB, and nothing expired. Across 16 rooms that filled a 50 MB budget, and the members' history was cut to pay for it.
Rejected and soft-failed events had no bound at all, and nor had the state that an outsider named across a gap.

Every row now counts against its origin in a class of the disk budget: `inbox` if the origin has a member in the room, and
`strangers` if not. The choices below were reasoned about, and only the chosen ones were built.

| Question | Choice | Why |
|---|---|---|
| A full share: 429, or an error for the event? | 429 for a room's server, and an error for a stranger | An error loses the event until someone cites it. But a 429 holds up all the origin's rooms, and strangers share their space, so they could stall an honest server that had been kicked from one room |
| Two members fill `inbox` between them | Origins that hold over 64 KiB leave an eighth of it, at most 1 MiB | An ordinary missing parent needs a few kilobytes, for milliseconds |
| Expiry by tray or by row? | By row, after 30 days | A re-keyed server's tray never empties and keeps making progress, so it would never expire |
| Store refused events at all? | Yes, within the origin's share as a stranger | A soft-failed event is often the parent of an honest one a moment later |
| Refused events cannot be deleted | They count for 30 days | That bounds the rate of growth. Past it, the state after each is remembered in memory, so that its children are judged with no fetch |

An honest event that cited a banned user's unstored message used to open a gap. A reader who paged into it got the message, as backfilled
events are not soft-failed. Now such a parent opens no gap, unless something behind it is missing too, which may be honest history. Backfill now
[soft-fails such a message too](needless-gaps.md#backfill-and-soft-failure).

## Soft-failed state events

One cannot be passed over, because the state after it contains it. With no space in `strangers`:

| Rule | Verdict |
|---|---|
| Drop it, and never fetch it again | The first. Its descendants waited until a peer gave the state across the gap: for ever, if none would |
| Store it if its origin is in the room | The second. An outsider's was still lost, and a demoted moderator could grow the floor without limit |
| Keep it in the inbox until something needs it | Reasoned only. Junk would fill an honest relay's share for 30 days, and a full inbox still needs another rule |
| Store it once a member builds on it, whoever sent it | Chosen. Until then it is no extremity, so it is in nobody's state. It is fetched again if it was dropped before |

The member must be joined, and the current state must allow their event. Otherwise each of a troll's events would keep the one before. What is stored in this way is not charged, like any state that a member causes.
So a server with a member in good standing can still grow the floor, as it can by renaming that member, or by naming a state across a gap.

## Events set aside

Those that wait for their transaction's EDUs were checked against the inbox's share, but not counted in it, so each shard could hold 8 MiB beyond the budget's classes. They now count against their origin in `inbox`.
A stranger's are not set aside, and take two commits in a row.
