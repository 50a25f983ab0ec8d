# Classes of the budget

**Problem.** The governor measured the disks and cut history for whatever it found there. Scripts against release 0.3 showed what that allowed:

| Cause | Then | Now |
|---|---|---|
| Every shard's daily snapshot at once, with the floor at 164 MB | 225 MB of 200 | 168 MB |
| Eight uploads of 40 MB at once | 322 MB of 200, for good | Refused before the first byte is stored |
| A standby following a move | 164 MB of 50, and then a cutover that compacted | Stops at 42 MB, and the cutover is refused |
| One node of three dies, just under the threshold | All 300 messages cut, sends refused for 200 s | None cut, longest send 3 s |
| A peer answers 503 during 63 MB of messages | Up to half cut | None cut |

Three changes went in: shares that are reserved on shards, a governor that tells lasting data from passing, and a pace that follows the room left. The first row
is the gain of reserving scratch space alone. The others were not measured apart.

## Dividing a class among shards

| Option | Verdict |
|---|---|
| An even part each | Reasoned only. A member's uploads and a room's late events land on one shard, which would have a 48th of the class |
| Ask one counter for every write | Reasoned only. A call and a commit on the event path |
| Half divided evenly, half lent by one shard, ahead of need | Chosen. Exact, and a write only adds to a row in its own commit: 5.5 µs to reserve and release |

## Are idle shares set aside?

Yes. If history may fill them, then at steady state either uploads are always refused, or history is cut when they come, which is the fault. The price is
large: Kettleworth's extrapolated history falls from 111 days to 77, and is 109 with no share for uploads. The media cache is not set aside, as it can be evicted.

## What lasts

Measuring the disks cannot tell growth from an outage. Subtracting an estimate for the outage would need a mode, and a guess at when it has ended. So each shard lists its
live blobs, the governor prices them as if every node were up, and takes the lesser of that and the measured vault. Engines count at their least within ten settling
times. Refusals still follow the measured disks.

An outage cannot be set aside for without limit, as each new byte costs 2.5 times as much with 5 of 12 down, counting the fragments that cannot be deleted. When the
set-aside is spent, the choice is to refuse every send until the nodes are replaced, or to cut. We cut, and log it. Only the rule is tested, not a cluster in that state.

## Pace

Under 1 GB, fronts used to admit 4% of the budget a second, and the governor also refused early by its guess at growth. Both are gone. It publishes the room left divided by 2.5 s,
and that rate binds only where it must. Admission costs a request 1.8 µs. Lasting data is so reserved on fronts, by the size of the request, and not on shards: what a
join or a fetch brings in is seen only when the disks are next measured.

## What failed

The `abuse` scenario found each of these, on three nodes.

| Guess | What happened |
|---|---|
| An outage costs the lost engines and narrow snapshots | It cost 47 MB, a sixth of the space. Segments are replaced too, and the dead node's part of the cache and of cut history cannot be freed |
| A standby can sweep its garbage when it is full | The sweep first caught up with the log, which needed space. It now also deletes whatever the old vault no longer lists |
| A standby should set aside for an outage like any cluster | With no survey it counted garbage as lasting, and stopped at 85% with the same budget as the old cluster |
| Refuse a cutover if the data exceeds the new room by a tenth | It refused a move between equal budgets, as the old cluster is over its own room between two cuts |
| Cutting 7% at a time is fine | The abused run kept 89% of the control's messages, mostly because it had just been cut. At 3%, twelve nodes kept 94% |
| The small size would then pass too | Three runs kept 95%, 93% and 88%. One member's hundred filters of 60 kB were floor, which ended 8 MB larger in a room of 150. With filters bounded in bytes, four runs kept 92% to 105%. All four missed the reply limit during the copy, at 262 to 594 ms, with both clusters on 8 cores |

In one run on an overloaded machine, a copy took 70 s with a node down, and the old cluster's data reached 310 MB in a space of 300. The budget held only because the logs were under their
reserve. The cause was not found. Scratch space is reserved at the price of a wide stripe, and merges reserve none, so those are the suspects.

`bounded` then hung. Six servers sent keys to one device that never fetched them, which filled the to-device class. None was heavier than the others, so all were
refused, and with them their events, for a day. Such a device now loses its oldest messages when the class is full.

## What a member can still spend

Key backups and account data are floor, with fixed limits for each user and no share. On a budget of a few gigabytes, one member's 512 MiB of
backups costs history. So do a member's own large messages.

## Upgrading

The shares took a third of the room for messages, so a server that was over half full would have been cut on its first start. At first the changelog only warned of it, which left
a loss under default settings. Now a key in the log says that the shares are set aside. The governor writes it once everything fits, and `cairn budget set` does so regardless.
Until then the threshold is the old one, and an outage or uploads can cost history as they did.

## A standby can still pass a very small budget

On a busy machine, `test_a_standby_stops_at_its_budget...` once sampled 30,056,448 bytes against 30 MB. Its blobs are up to 4.3 MB, and the token bucket lends, so an open lane takes a whole blob however little room is left.
We take that to be the cause. We tried refusing, in `Pipe.carry`, a blob larger than the lane's rate times `LEAD_S`. In three runs of three `cairn move status` then did not say within a minute that the budget was full,
so we took the change out. **This is not fixed.**
