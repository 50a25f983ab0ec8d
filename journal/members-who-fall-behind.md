# Members who fall behind

**Problem.** The first half-hour run of faults on twelve machines failed. Every event was acknowledged and reached its
remote servers within 65 s, but some members fell 626 s behind, and 209 events reached a member without their parent.
The workload's report could not say when, or why. No shorter run had shown it.

## Finding it

| Guess | Test | Result |
|---|---|---|
| The inbox of the busiest room drains too slowly | Five nodes on too few cores, with kills | Members fell minutes behind, but **so did the replies**. That is plain overload, and not what the run showed. The inbox held 71 events |
| Something grows with the server's age | A profile after some minutes | True of `cairn compact`, and mended ([below](#what-else-was-found)). It was 8% of a worker, and does not explain members |
| A gap is left unmarked | A seeded test of slow readers ([moved-events](moved-events.md)) | Four real faults, none of which fits. Every such report that we could provoke came from a reader who had been told of a cut |
| Members who are behind cannot catch up | Readers stopped for 150 s while 1,000 events/s went on | **This.** They then fetched 30,000 to 60,000 events a second, against 20,000 that fell due. Compaction overtook them, and 1,448 children came without parents |

A front keeps 30 s of each room, and forgets it at a failover. Anything older came from the room's shard, which judged and
rendered each event for each reader, at about 30 µs when it was cached and 75 when it was not. The busiest room has 150 events/s
and nearly 60 readers, so serving them takes a quarter to two thirds of a core here, beside the room's own work. The machines of the long
run were up to twice as slow. So once an outage had put members behind, they stayed there. The load on those workers
would also explain why compaction stopped finishing, and why the later faults took so long.

This is inference from a local copy of the symptom. The failed run kept no profile.

## Options

| Option | Cost for each event and reader | Trouble |
|---|---|---|
| Longer tails on the fronts (reasoned) | About 1 µs | A failover empties them, and that is when they are needed |
| Let fronts refill their tails (reasoned) | One rendering for each front | With 24 fronts and 60 readers, it saves little more than half |
| Cache each rendered event (estimated from the profile) | About 9 µs | Scanning the timeline's rows and looking up the reader's membership remain |
| **Cache leaves of 64 slots** | **1.2 µs** | Must know for whom a whole leaf looks the same |

**Choice.** Leaves (`rooms/history/leaves.py`). Visibility depends on the reader's membership in the state before each event,
and in a busy room nearly every event has a state of its own. So a leaf lists the local users whose membership differs between any
of its states, which the state history gives in one pass. Everyone else needs one lookup for the whole leaf. It is exact: a seeded
test compares shared pages with unshared ones through forks, kicks, redactions, threads and a cut, and fails when any of six guards is removed.
The fronts' simpler rule, that whoever was joined when an event arrived was joined at it, is wrong for a fork from before their join.

A reader's own events, ignored senders, redactions and events with bundles are judged singly, as before. A leaf is made
for the second user who comes, so scrolling alone costs nothing more. If readers are spread over more than the cache holds, those behind
are faster than the one in front, so they bunch up and share its work.

Twenty readers of 18,000 sealed events, in one process, in µs for each event:

| | First reader | Second | Each of the rest |
|---|---|---|---|
| Before | 72 | 28 | 28 to 33 |
| Leaves | 81 | 31 | 0.9 to 1.4 |

It costs up to 48 MB in a shard worker, and nothing on disk.

**What went wrong on the way.** The first version shared little, as an unshared page read 128 slots and so stepped over every
other leaf. And the first timing of a whole cluster showed only twice the speed, because the load and the server shared ten full cores.

## What else was found

- **A front could hang at any start.** The first test cluster stood still for 105 s, and moved again at the instant that a profiler
  touched it. Copying a socket object in Python resets its blocking flag, which all processes share, so another front was asleep
  in `accept`. It probably explains the twelve-node launches that had timed out (`test_a_shared_listener_never_blocks_while_another_front_starts`).
- `cairn status` said that nothing had been compacted, minutes after the first cut. It showed an old survey with no date.

## The third failure, with evidence

Leaves, and then [archives on the fronts](room-chunks.md#failover-and-members-who-are-behind), each shrank the failure and did not end it. Both were guesses from young rooms.
So the long run was repeated unchanged (39d8cb0, seed 1306), with each late reader writing down its requests. It failed again, with a lag of 495 s.

A *round* is one sync and the pages that fill its gaps. In the 181 rounds that took over a minute:

| Where the time went | Share | Each |
|---|---|---|
| Attempts that failed, mostly the client's 35 s on a silent node | 40% | |
| Pages of 500 to 1,000 events | 38% | 5.3 s, and over 30 s at worst |
| The sync | 14% | 10.7 s |
| Smaller pages | 7% | 3.0 s |

The busiest room makes 1,000 events in 7 s, so its readers barely gained. And the first row follows from the others: a round that lasts a minute meets the next fault, and then the next.
Not all of the lag was the readers'. Members whose rounds took under 3 s were also 50 to 120 s behind, because the busiest room's events were themselves taken in late.

### A page got slower as its room got older

A member event is shown with the content that it replaced. In `everyday` a quarter of events are member events, and half of those replace one from any time in the room's past.
Live events took that from the member's row in `gists`. **Pages did not**, as the row had by then moved on to the new event. They opened the old event's pack: a read of the vault and 256 events unpacked,
one after another, about 140 times in a page. While all of a room's packs fit the cache of blocks this costs nothing, so no short trial showed it. It fits the long runs, which all failed late,
and the move and SQLite may have mattered only because they came then. No run separates the two. The same reads slowed limited syncs and the mending of tails, and pushed the blocks of live work out of the cache.

`python -m tests.rooms.gap_benchmark` fills a gap of 15,000 events on a shard that has just opened, with 12 MiB for blocks. One run each:

| Member events before the gap | 2013b56: reads of blocks, CPU | Now |
|---|---|---|
| 4,000 | 117, 1.3 s | 111, 1.2 s |
| 40,000 | 941, 5.9 s | 115, 1.0 s |

Here a read is local. On the busy cluster, a page's time suggests 30 to 200 ms for each.

| Option | Verdict |
|---|---|
| Fetch a leaf's old packs side by side, abridged | Reasoned. It hides the waits, but the cost still grows with the room, and still empties the cache |
| Store what was replaced beside each event | Reasoned. Exact for any age, but it adds about 100 bytes to one event in eight, and a redaction would have to find every copy |
| **The member's row answers for their last two events** | Built. The row was being written anyway, and a redaction already deletes it. By our estimate, one event alone would miss a fifth of a gap this long |

A member who changed three times within the gap, or while no front followed the room, still costs a read. So does scrolling far back.

### Every page waited for its own calls

Three nodes on three shared cores, with SQLite, 400 events/s and a kill every 40 s, left the busiest member with rounds of over 30 s, at 1 to 2 s a page **whatever its size**. That was
two calls in a row to workers that were catching up: the reader's own shard, and then the room's. Fifteen rooms took half a minute, by when each was `limited` again.

| Option | Verdict |
|---|---|
| Return more than the filter's `limit`, or the oldest events first | The first breaks the specification, and the second shows real clients old news |
| Put pages ahead of writes on the shard | It saves the queue, but not the slices, the commit or the vault. And the room's own backlog is the other half of the lag |
| Extend the front's archive backwards | Shared by a front's readers, but only for plain stretches and no filter, and rooms are least plain after an outage. The shard already shares the rendering |
| **Read the client's own next pages ahead, for all its rooms at once** | Built (`services/sync/read_ahead.py`). It is the same read, for any filter, so a page is only a reply that was delayed |

A delayed page must not be stale. The room's tail already hears of every redaction, edit and thread reply before it is acknowledged, so a page that one of them touches is read again.
A page with a gap, or with an event that may yet move, is never read ahead: giving it out has effects. Ten gaps of 40 pages now wait for at most 35 rounds of calls, where they waited for 800.

Two traps were found by reading, each of which would keep a slow member slow:

- After a client changed nodes, its syncs were passed back to the old front until it had made three within 10 s of each other, which a straggler never does. Its pages were not passed on,
  so they reached a front that held nothing. Pages now follow the sync. In one local run, 24 of the 115 pages that went to a shard had come to such a front.
- A session was closed after 120 s without a sync, with its tails, while its device was busy paging.

### The same faults again

On the same machines, with both changes. The second run is a trial and no verdict: it also had other changes of that hour, took a newer build part of the way through, and ended after fewer faults on SQLite.

| Of members who were over 20 s behind | Before | After |
|---|---|---|
| A page of 500 events or more: median, p99 | 0.63 s, 28 s | 0.08 s, 4.7 s |
| Rounds that took over a minute | 181 | 0 |
| The longest round | 217 s | 59 s |
| Pages that met a cut | 33 | 0 |
| The longest lag | 495 s | 151 s |

**What is left of the lag is not the readers'.** In the worst minutes their rounds took under a second, and the events had been taken in late. During the move we did not find why.
The first run had also ended with a room that stood still: its inbox was full of the descendants of events that were set aside, and refused those. They are now let through whatever it holds.

On three nodes of a shared machine at 500 events/s, the busiest member stayed away for 120 s (`sim run everyday --nodes 3 --engine sqlite --scale 0.02 --straggle 120`). It had 99% of its late events 1.6 s
after its return, and 3.3 s if a node had been killed meanwhile. The slowest took 10 s and 26 s, though that figure also counts any event that is late afterwards. It was not run at 5,000/s.

### The governor was left alone

It could spare what connected members have yet to fetch. But it already cuts the oldest first, across all rooms, so when it reached these members there was nothing older to take.
The busiest room was cut by `cairn compact`, which an operator asks for. And with the default `history.min_age`, the governor cuts nothing that is minutes old.

All 14 children that came without a parent in this run went to members who had been told of a cut. The three of the earlier run did not recur.
