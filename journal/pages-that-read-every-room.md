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

## Left as they are

- **`/timestamp_to_event`** scans the events that arrived between a timestamp and its event's arrival.
  Galloping over them was designed and dropped: a live event in the middle of a late queue would be skipped,
  and it can be the right answer. An index would cost a row for each event.
- **The user search** now stops reading matches' rooms once no later match can win. That gave nothing that
  could be measured here (63 ms before, 79 after), where few matches share a room with the searcher.

## Wrong guesses

- `/state_ids` seemed to grow 245 times. The small room's answer was wholly in a cache. With a new state for each
  request it grows 11 times.
- Messages that matrix-nio could not decrypt looked like lost to-device messages. All had arrived: nio replaces
  a room key with a later copy of itself.
