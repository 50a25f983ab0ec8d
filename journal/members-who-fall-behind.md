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

**Choice.** Leaves (`rooms/client/leaves.py`). Visibility depends on the reader's membership in the state before each event,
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
