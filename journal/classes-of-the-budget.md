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
set-aside is spent, the choice is to refuse every send until the nodes are replaced, or to cut. At first we cut at once, so a reboot under heavy load could cost history.
Then sends waited for an hour before we cut. But an outage of any length passes, and a cut is for good, so now they wait until the operator starts or replaces the nodes, raises the budget or compacts by hand.
Logs that swelled during an outage also came to count as lasting, and no longer do. Only the rule is tested, not a cluster in that state.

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
reserve. We suspected scratch space and merges, and starving the machine did not reproduce it (273 MB). A larger space did, nearly: 482 and 487 MB of 500, with sends
still flowing above the line at which they close. So the governor saw less than was there. A front keeps its readings when it stops governing, and several govern while a cluster starts.
Taking over from a dead governor, it preferred its own old reading of that node to the one in the log. With those forgotten, two runs peaked at 429 and 425 MB.
A unit test shows the fault. That it was also the cause of the 310 MB is an inference.

`bounded` then hung. Six servers sent keys to one device that never fetched them, which filled the to-device class. None was heavier than the others, so all were
refused, and with them their events, for a day. Such a device now loses its oldest messages when the class is full.

## A full share of to-device messages

| Option | Verdict |
|---|---|
| Drop the heaviest sender's oldest | The first choice. The heaviest sender may be an honest large server, and its oldest message a room key acknowledged a second ago |
| Refuse everyone | Messages for abandoned devices wait 90 days, and a refused transaction also holds up that server's events |
| Drop what has waited a day, and otherwise refuse | Chosen. Heavy senders leave space for lighter ones |

The exception above stays: a device that hoards loses new messages too. Refusing there would let one member who never syncs stop every peer that writes to them.
Our first version hung `bounded` again. Dropping the heaviest sender's messages had hidden that a hoard was measured against a quarter of the whole class, which one shard hardly reaches.
It is now a quarter of what waits on the shard.

At first there were two grades: a sender with over a sixteenth of a shard's own part left an eighth of it free. So an honest server past that line was refused along with the flood, and a few light senders could take the rest.
A test with 12 flooding servers shut out a newcomer. Now what a sender must leave free grows with the logarithm of what it holds, so each doubling has space that heavier senders cannot take.
A limit in proportion to the free space was the alternative, but each flooding server then takes a fixed part of what is left, and two dozen leave nothing.

A peer can still be refused, with its events, for up to a day, if it holds about as much as the last sender that was let in. Many small senders can bring that line down.
Only dropping acknowledged messages would prevent it, and we prefer the delay.

## What a member can still spend

Key backups and account data are floor. With fixed limits, one member's 512 MiB of backups could displace all the history in a budget of a few gigabytes.
A share of their own would have to be set aside on every server, and when full would refuse the keys of members who hold none. So each member's limit follows the budget instead:
4% of the space for backups, 1% for account data and 0.5% for signatures. Deleting a backup refunded the quota a minute before the rows went, so the next upload now empties it first.
Many members together still cost history, as lasting growth may. So do a member's own large messages.

## Upgrading

The shares took a third of the room for messages, so a server that was over half full would have been cut on its first start. At first the changelog only warned of it, which left
a loss under default settings. Now a key in the log says that the shares are set aside. A new server starts with it, the governor writes it once everything fits, and `cairn budget set` does so regardless.
Until then the threshold is the old one, and an outage or uploads can cost history as they did.

## Readings that pass

The test of that upgrade failed once in CI. It looked like a race in the test, which slept and then asserted. Printing the report twice a second showed a real loss, in one run of three:
the space was 167 MB for a moment and then 229, and 17 MB of messages had gone.

| Passing reading | What it cost | Now |
|---|---|---|
| The budget came from the view, and its overhead from the node's copy, which lags by about a second | A budget lowered from 2 GB to 240 MB was charged 72 MB for logs, and history was cut to fit. This was the one observed | Both come from the view |
| Swollen logs counted as less space | A burst shrank the room for history | Logs count at their least in the window, like engines. The rest counts as passing data, which slows writes |
| Engines count for nothing for 30 s after a start, and a replaced node's vault is empty | Low readings spare history, except in deciding that the shares fit, which is for good | That waits for a calm cluster, and uses the listed blobs |

The lesson: a reading that is safe when too low for one decision is unsafe for the opposite one.

## A standby's claims

On a busy machine a standby once reached 30,056,448 bytes in a budget of 30 MB. Its blobs were up to 4.3 MB, and the token bucket lent, so an open lane took a whole blob however little room was left.

| Option | Verdict |
|---|---|
| Refuse a blob larger than the lane's rate times the lead | Tried. `move status` no longer said that the budget was full, as it reported only the log's obstacles. Two workers could also both pass |
| Never lend, with each worker's part of the room | Reasoned only. A blob would need its size free for every worker, so a large standby would stop far short |
| One worker keeps every claim, until a measurement must have seen it | Chosen. A call for each blob and each batch of records. A stalled measurement stops the copy, where a stale rate let it run on |

The same test then peaked at 23.5 MB, and the script with a budget of 50 MB at 41 and 46, as it stops short of 93% of the space. Copies in the engines of a shard's standby are priced in the claim, but may be written after it ends.

## A silent lender

`make_room` gave one answer for a full class and for a lender in a failover. Uploads and parked EDUs each told the two apart, and the other callers did not: a soft-failed event
was passed over, and an event was left out of a state. It now raises `LoanPending`, which is retried like any failover.

## Twelve machines

One machine of 32 cores had passed `abuse`. One of 8 cannot judge it: the control alone had a reply p99 of 2 s. With a machine for each node, disk, memory and history hold, and
[the copy misses the reply limit](../docs/developers/scenarios.md#results). With both clusters on the same machines tasks waited for a core up to half the time, and the p99 was 1,296 ms.
Giving the standby its own brought that to 427 ms, so sharing is most of it, but not all. We did not find the rest. Untried: a lower `--rate`, as seven nodes decode and send 100 MB/s,
and keeping ledgers during the copy, as a commit to etcd then waits for all seven.

At the small size the abused run kept 92% to 99% of the control's messages in five runs, against a bar of 90%. The gap is a fixed 6 MB of floor, much of it the state events of the server that forks its room,
in a room of 146 MB. For an hour that size had 500 MB of space instead of 300, and kept 99.4%. We put it back, as more space makes the bar easier.
