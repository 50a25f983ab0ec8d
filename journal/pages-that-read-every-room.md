# Requests that read every room

**Problem.** A first sliding window took 107 to 190 ms for a member of 1,000 rooms, against a limit of 100.
To find others of its kind, `tests/endpoints/measure.py` builds two servers, one ten times the other in every way,
and times each endpoint on both. The machine's load average was between 150 and 590, so it compares CPU time.

| Request | Before: usual, ten times (ms) | After | Cause |
|---|---|---|---|
| `/notifications` | 43, 587 | 12, 19 | Rendered every notification of every room |
| `/publicRooms` | 5.9, 44 | 3.5, 4.0 | Summarised every published room |
| Sliding sync, one new message | 1.3, 3.9 | 0.8, 0.6 | Sorted and filtered every room again |
| `/room_summary` | 1.7, 4.3 | 0.8, 0.9 | Listed the caller's rooms, even for a public room |
| Deleting a backup's keys | 8.4, 170 | 5.8, 73 | Each page started from the top, over its own tombstones |
| First `/sync` | 64, 1,132 | 48, 562 | A cache of 256 rooms a shard. The load fell between the runs too: compare ratios only |

## Where a list's sort key lives

| Option | Verdict |
|---|---|
| Open each room and read its last events | The first version. It also gave up after 32 events, so that many state events bumped a room |
| A row for each member and room, in order of activity | Reasoned only. An event would write once for each local member, on other shards |
| A table of cards | Reasoned only. One more write for each event |
| A card in the room's head | Built. Every event rewrites the head anyway, and reading it opens no room |

A first window is still one row for each of the member's rooms, since the reply must count them.

## A device that comes back

A lapsed session counted unread events in all its rooms, so that later messages could be counted on the front.
Now it counts a room when something first happens there, at the price of one call to that room's shard.

## A search by date in a late queue

The search starts from where the room's own clock showed the time, and read every event that had arrived late: 4 ms
for 1,000 and 24 ms for 10,000.

| Option | Verdict |
|---|---|
| Gallop over them | Reasoned only. A live event in the middle of a late queue would be skipped, and it can be the right answer |
| An index by timestamp | Reasoned only. A row for each event |
| The least and greatest timestamp of each 128 events | Built: 1.7 and 1.8 ms. A span is read only if it could hold something nearer |

The spans are counted in memory and written when they end, so one that straddles a restart has no row and is read.
So is one that history was later fetched into.

## `/keys/changes`

Opening each of the caller's rooms cost 7 ms for 100 rooms and 20 for 1,000. Remembering each room's last device change
left 4 and 11, most of it listing the rooms. A front that serves the caller's `/sync` has that list already, which
leaves 2.3 and 4.2. A log of each
shard's changes was only reasoned about: it grows with the server, where this grows with the account.

## Left as it is

- **The user search** now stops reading matches' rooms once no later match can win. That gave nothing that
  could be measured here (63 ms before, 79 after), where few matches share a room with the searcher.

## Wrong guesses

- `/state_ids` seemed to grow 245 times. The small room's answer was wholly in a cache. With a new state for each
  request it grows 11 times.
- Messages that matrix-nio could not decrypt looked like lost to-device messages. All had arrived: nio replaces
  a room key with a later copy of itself.
