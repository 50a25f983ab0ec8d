# Keeping a busy worker's loop short

Figures are from a shared 32-core machine at a load of 80 to 200, one run each, with a profiler sampling.

## One budget a turn

Each operation had a slice of 4 ms, which looked like "no long step". But every waiting operation had its slice
on every turn of the loop, and a commit or a heartbeat takes several turns. By arithmetic, a backlog of a hundred
transactions would cost a worker its lease. We found this by reading, not by seeing it fail.

| Option | Outcome |
|---|---|
| Refuse work past a short queue | Reasoned: a few seconds of errors make Synapse shun us for minutes |
| One queue, first come first served | Reasoned: sealing gets one slice for each pass of the backlog, and so falls behind just when it is needed |
| **4 ms a turn for the whole process. Within a shard, new operations and those under way get half each** | Built. `tests/cluster/test_scheduler.py` counts the turns |

## Garbage collection

We had raised the young generation's threshold to 50,000, to collect less often. Collections of that *youngest*
generation then took 50 to 100 ms. Python counts allocations less frees, and a full cache frees as much as it
takes, so the generation grew far past its threshold. Shard workers now collect five times a second by the clock.
In the runs since, none took more than 25 ms. A full collection runs every half hour; [it takes 0.3 to 0.4 s](what-grew-with-age.md#smaller-growth).

Collecting still cost 7% under `everyday`, and we had assumed that nothing on that path makes cycles. It made 28
objects an event, because a commit's callback referred to its batch. A batch that was in flight at a collection
would also have been kept until the next full one. With that cycle broken, the same count found none.

## One missing parent in a busy room

With all of `everyday` in one room, 67 withheld parents cost 518 calls of `/get_missing_events`, 308 of
`/state_ids` and 6,971 of `/event`, and more than half of the events had not been read when the run ended. Once one
event waits in the inbox, every other server's next events descend from it and wait too, each in its origin's
tray. Each tray then fetched the events that lay in the others.

Trays are separate so that a stuck server holds up nobody else. So a tray now trusts another with an event for
3 s, and only then fetches it. In the next run, at 400 events/s where the first had 700, 31 withheld parents cost
28 calls and no others. The load generator was starved of CPU in the first run, which made it worse.

## Idle shards

A third or more of an idle worker's time was timers: about a dozen wake-ups a second for each shard. One clock now
serves the worker, and sealing and trimming are skipped while nothing is written. The shard workers of an
idle cluster of three went from 0.19 to 0.15 of a core in all, which is less than we expected.
