# Fewer packets, and cheaper parked requests

**Problem.** On ten real machines at about 1,300 events/s of `everyday`, fronts took 7 cores, shard workers 6 and the network's
tunnels 10. A front's profile was flat, with two fifths in the event loop, TLS and system calls. Cost followed packets and wake-ups:
a long-poll reply took 230 µs among many, and 890 µs when it woke an idle front.

All other figures here are single runs on a shared 32-core AMD EPYC machine, whose speed varied by up to half between runs.

## Frames on a beat

Twelve nodes have 576 connections between fronts and workers. Each carried two lease renewals and two pings a second, with their
replies, and up to 20 frames of pushes and polls. Now a process that is busy with eight or more peers sends all that is not urgent
five times a second, on the wall clock's beat, so its peers' frames also arrive together. Renewals ride along, and only a silent peer
is pinged. By arithmetic that is about 14 frames a second on a connection rather than 35. **It was not measured on its own.**

The price is up to 0.2 s more before a `/sync` hears of an event. The longest hold went from 0.5 to 0.45 s, so that a held reply still
leaves before the fourth beat.

## Napping: tried, and dropped

If waking is dear, a front could sleep whenever it runs out of work and then take up all that has arrived. Napping was switched on and
off every 2 s within one run, which cancels the machine's drift.

| Nap | Fronts | Cores of the fronts, napping / not |
|---|---|---|
| 5 ms | 8, at 500 events/s | 1.20 / 1.32 |
| 10 ms | 3, at 600 events/s | 1.09 / 1.21 |

We expected a third. A tenth of the fronts' CPU does not pay for two naps in every reply. Putting all periodic timers on a grid of
0.1 s was dropped too: an idle front woke 69 times a second rather than 100, and used 0.013 cores rather than 0.015. Neither was committed.

## A parked long-poll

`python -m tests.client.measure_parked` parks 4,000 devices on one front.

| | Memory for each device |
|---|---|
| uvloop's TLS layer (`cc8906b`) | 120 KiB |
| Ours, over the same `ssl` objects | 47 KiB |

uvloop allocates 256 KiB for each connection, and OpenSSL's memory buffers never shrink from the largest reply that went through them.
`api/tls.py` has no buffer, and moves bytes in slices. It saved no CPU.

## Garbage collection, three times

| Way | Result |
|---|---|
| Python's thresholds | Stalls of 200 to 370 ms on real machines, as the young generation grew unnoticed |
| Every 0.2 s, as on shard workers | 20 to 47 ms a pass there, and 21% of a front that answered 3,300 long-polls a second. It also leaked |
| Set new objects aside unseen, and collect one turn in ten as a sample | Kept. A reply among many now takes 171 µs, in one run on a busy machine |

The leak was one cycle for each write request, from its task through its context and back. Half of those outlived 0.2 s, and so waited
for the half-hourly full collection. With the cycle gone, a front makes next to no cyclic garbage, so there is nothing to walk for. If a
sample finds some, every turn collects again, and a doubling of memory brings a full collection forward. That one is still a long pause.

## Gaps in a busy room

A reply held for half a second in a room of over 200 events/s passes the readers' limit of 100, so all of them fill a gap through
`/messages` at once. That took 38% of the worker of one room at 1,500 to 2,000 events/s, which made the gaps longer. Answering early when
a timeline fills would defeat the hold for real clients, whose limits are small (reasoned). So the front serves those pages from the tail
that it already has, after one round trip that proves no redaction or ban is on its way. With one room, 20 readers and every reply held,
`/sync` p99 went from 577 to 496 ms at 500 events/s, and from 670 to 548 ms at 1,000/s.
