# Where the time goes

## The question for twelve machines

On twelve 4-core machines at full scale, is the main job late because machines are busy, because a few are slow, or because they wait for each other?
One machine cannot say. It has no network between the nodes, no host that takes a core from one of them, and too few cores for twelve nodes and their load.
The smallest cluster that answers it is the user's: twelve nodes of 4 cores, and two of 8 for the load.

## The run

One run of the server of 0.7.0, at level 8, on twelve AMD EPYC virtual machines. The stages followed ten minutes of warming up at 2,000/s, on one cluster.

```
python -m sim machines everyday --scale 1 --budget 60GB --compact 60s --processes 8 --setup-concurrency 48 --drain 20 \
    --seed 9601 --warmup 600 --stage 2000 600 --stage 3500 300 --stage 5000 300 ...
```

Every answer was right, and every event reached all its readers. **No stage held its limits.** The data is that of an empty server with all of the user's rooms, members and peers, and not its billion old events.

The job is a stream, so no machine ever finishes. Its phases are those of one event, and a machine's place in the tail is its share of late replies.

| Offered events a second | 2,000 | 3,500 | 5,000 |
|---|---|---|---|
| **How long it took** | | | |
| Events, and seconds offered | 1,200,142 in 600 | 1,049,987 in 300 | 1,500,121 in 300 |
| Until the last was read, s | 601 | 302 | 315 |
| The least that 48 cores could need, s | 8.8 | 7.7 | 10.9 |
| CPU for an event, ms; the limit is 0.35 | 14.2 | 9.6 | 7.2 |
| Times the limit | 41 | 27 | 20 |
| **Each phase, ms from when the event was due: p50 / p90 / p99 / last** | | | |
| Saved and answered (limit 250) | 46 / 112 / **286** / 2,074 | 83 / 390 / **4,525** / 16,940 | 144 / 1,246 / **40,031** / 75,918 |
| Of those, members' sends | 42 / 92 / 216 / 1,568 | 68 / 225 / 1,506 / 6,819 | 105 / 423 / 1,973 / 11,019 |
| And other servers' events | 48 / 119 / 307 / 2,074 | 89 / 467 / 5,257 / 16,940 | 164 / 1,665 / 48,408 / 75,918 |
| In a member's `/sync` (limit 1,000) | 383 / 600 / 970 / 4,054 | 522 / 2,074 / **9,204** / 40,840 | 697 / 4,902 / **40,433** / 92,727 |
| At a remote server (limit 3,000) | 835 / 1,632 / 1,934 / 3,319 | 923 / 1,803 / **3,705** / 11,818 | 1,051 / 2,137 / **5,928** / 14,875 |
| **By machine: the median / the 11th of 12 / the last** | | | |
| Write requests that took over 250 ms there, % | 0.2 / 0.5 / 0.5 | 3.2 / 4.6 / 12.0 | 7.5 / 12.8 / 21.1 |
| Cores that were not idle, of 4 | 2.5 / 3.1 / 3.3 | 3.0 / 3.3 / 3.5 | 3.3 / 3.5 / 3.6 |
| **The 48 cores** | | | |
| Computing: Cairn's and etcd's processes, with their system calls | 21.1 | 25.6 | 27.8 |
| Sending: interrupts, the kernel's threads and the machines' tunnels | 7.4 | 8.0 | 8.0 |
| Idle, waiting for a disk | 0.4 | 0.3 | 0.3 |
| Taken by the hosts | 3.0 | 2.9 | 3.1 |
| Idle | 15.8 | 11.0 | 8.7 |
| Packets a second | 198,000 | 203,000 | 204,000 |
| A disk had work, % of the time, on the busiest machine | 18 | 15 | 19 |
| **A loop's time, %: running / queued for a core / asleep for messages or timers** | | | |
| The 24 fronts | 33 / 20 / 47 | 42 / 30 / 27 | 48 / 33 / 19 |
| The 24 shard workers | 31 / 16 / 53 | 37 / 24 / 39 | 39 / 26 / 35 |

### How it was counted

- **The limit** is 350 µs of CPU for an event, from unit costs in tight loops and the workload's counts: 63 to verify, 16 to sign, 10 to parse and hash, 57 for 4.1 HTTPS exchanges, 67 for 4.8 messages between processes, 46 for the ledgers' syncs, 38 for rows, and an estimated 50 to judge and index in native code.
  Those were measured earlier, on one machine with no tunnel. Disks and links are far from full, so CPU sets the limit: 137,000 events a second. For one reply it is a round trip and a sync, about 3 ms.
- **Cores** come from each kernel's counters, and loops from `schedstat`. What a loop sleeps for was sampled ten times a second. Fronts and workers slept for a disk or a lock for at most 0.2% of the time.
  "Sending" is what was busy outside Cairn's processes, so it includes the measuring. The counters cover the whole stage: they cannot be split at the 90th percentile of a stream.
- **By machine** is from Cairn's own metrics. They time a request from its arrival, and count a transaction once. The phases count each event from when it was due.
- The load's machines were not full: their busiest process took 0.3 to 0.54 of a core. But at 5,000/s one event in a hundred left 295 ms late, and the worst 5.9 s.

## What it shows

**Machines are busy, and with work that does not follow events.** From 2,000/s to 5,000/s the cores grow only from 28.5 to 35.8. A line through those gives 2.4 ms for each further event, and 24 cores that are spent at any such rate.
Part of that flatness is batches growing as queues do. Packets stay at 200,000 a second, which is a hundred for each event at 2,000/s. So the first thing to cut is rounds and packets, and not the handling of an event.

**They also queue for cores while a third of the cores are idle.** At 2,000/s a front or worker is queued for over half as long as it runs. We infer that a machine's seven or more loops wake together, and that the host's pauses add to it. This run cannot tell those apart.

**They do not wait for disks.**

**The last machines were last for two reasons.** One had 0.8 to 1.3 of its 4 cores taken by its host, and its workers ran for half to two thirds of the usual time. Another lost none, but was the busiest in every stage, and its fronts ran a sixth to a third longer than the mean for fewer write requests. It was the last each time.
Whether it had a slower processor or more polls and sending was not measured. No machine had a fault.

**The far tail is no machine's.** At 5,000/s every machine answered 99% of its write requests within 2.5 s, and members' sends had a p99 of 2 s. But other servers' events had one of 48 s.
So those waited at their senders. A server has one transaction of at most 50 events in flight, so one with 250 events a second falls behind for good once a reply takes over 200 ms. We infer that this is the busiest rooms' servers. The run did not record which.

## What follows for the work on speed

1. Give each machine less to do: fewer rounds, packets and processes.
2. Keep the reply to a transaction short even when a machine is full, as the busiest senders' backlogs are the whole far tail.
3. Place clients and senders, as well as shards, by each machine's idle time.

Nothing was sped up after this run, as known losses and wrong answers came first.
