# Twelve machines at 0.8.0

## The question

Which rate do twelve 4-core machines hold with fewer shard workers, fronts with roles, cheaper cuts and the exchange, and what does each save?
One machine cannot say: most of what these change is packets between machines, and what happens when a host takes a core from one of them.
The smallest cluster that answers it is the user's, with two machines of 8 cores for the load. All builds run on the same machines, beside 0.7.0.

## The runs

One run of each build, one after another on the same machines, over 75 minutes and for 82 core-hours. Each began with a new cluster.

```
python -m sim machines everyday --scale 1 --budget 60GB --compact 60s --processes 8 --setup-concurrency 48 --drain 20 \
    --seed SEED --warmup SECONDS --stage RATE SECONDS ...
```

| Run | Build | Seed |
|---|---|---|
| A | 1544bfdb or the commit after: roles, spare workers by their first rule, cheaper cuts. No exchange | 9701 |
| B | 1331651b: also the exchange and rounds sent once. Spares start above 0.75 of a core | 9702 |
| C | 0.7.0, by `--program`, with `--one-port` | 9702 |
| D | 118453a8: as B, with the testers' fixes, and spares above 0.55 | 9703 |

Latencies are p99 in ms. Cores, packets and memory are those of each stage's last minute. "Stolen" is what the hosts took of the 48 cores.

| Run | Offered/s | Seconds | Reply | `/sync` | Remote | Busy cores | Stolen | Thousands of packets/s | GB | Limits |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 2,000, warming up | 180 | 357 | 1,896 | 1,973 | 26.0 | 4.2 | 151 | 22.0 | Missed |
| A | 2,000 | 300 | 295 | 1,105 | 1,821 | 27.4 | 4.3 | 148 | 25.8 | Missed |
| A | 3,500 | 300 | 24,524 | 32,775 | 6,617 | 32.5 | 3.3 | 165 | 31.3 | Missed |
| B | 2,000, warming up | 120 | 350 | 1,491 | 1,840 | 22.0 | 3.0 | 103 | 17.8 | Missed |
| B | 2,000 | 300 | 246 | 904 | 1,768 | 22.5 | 5.7 | 96 | 20.9 | **Held** |
| B | 3,500 | 300 | 17,987 | 24,038 | 8,582 | 28.7 | 4.7 | 122 | 24.9 | Missed |
| C | 2,000, warming up | 120 | 1,599 | 5,418 | 2,247 | 28.8 | 4.8 | 173 | 20.4 | Missed |
| C | 2,000 | 300 | 2,013 | 7,688 | 2,159 | 28.0 | 6.4 | 153 | 24.2 | Missed |
| D | 2,000, warming up | 600 | 3,742 | 17,456 | 2,386 | 26.2 | 7.8 | 96 | 24.1 | Missed |
| D | 2,000 | 600 | **12,931** | **45,589** | 6,684 | 24.2 | 7.2 | 96 | 26.3 | Missed |
| D | 3,000 | 300 | 73,675 | 131,586 | 159,120 | 29.4 | 5.2 | 112 | 28.6 | Missed |

C's stage of 3,500/s was stopped to make time for D. D's two stages with killed nodes were not read, as they began behind the backlog of 3,000/s.

**D had a wrong answer.** In its timed stage of 2,000/s, syncs were up to 185 s late, which is past the cuts. The judge counted 70 children before their parents, at members who had been told of a cut, and 191 events that did not reach a member. Every example names one member. It was not traced.
At 3,000/s only 2,395/s were read, 3,578 sends failed, and 254,047 deliveries to members and 19,154 to servers were outstanding at the end.

## What they show

- **The exchange and rounds sent once save about five cores and a third of the packets** (A to B). That includes the change to twelve workers, which these runs cannot separate. Roles and cheaper cuts together saved under one (C to A), and shortened the tail.
- **No build held 2,000/s for ten minutes after ten.** B held it for five minutes after two, by 4 ms.
- **D is far worse than B, and we do not know why.** Three things differ. Its hosts took 6 to 9 cores, with 0.6 to 2.2 from each of six machines. It ran four times as long. And its spares start sooner. 0.7.0 was not run under such hosts.
- **Shards never stop moving.** D opened 101 to 122 in each ten minutes, and B 32 in five. Each takes 0.2 to 1.1 s. A starved machine gives up all its shards, and takes them back two minutes later. While hosts' theft wanders, this may cost more than it saves.
- **At 3,500/s the shard workers are the limit.** In B nine took 0.8 of a core or more while 14 cores were idle, and no spare started. That is why D's threshold is lower, but D does not show that it helps: spares started and stopped several times.
- **A slow machine still takes its share of writes.** Only its shards and sending leave it.

## One machine

Twelve nodes on 24 of a quiet machine's 32 cores, in turns, three times each: `python -m sim run everyday --nodes 12 --cores 24 --scale 0.2 --budget 60GB --compact 20s --processes 6 --rate 2000 --warmup 20 --seconds 40`. Every answer was right, and every timed stage held.

| | 0.7.0 | bed4927a |
|---|---|---|
| CPU for an event, ms | 7.09, 6.99, 7.30 | 7.73, 7.86, 8.40 |
| Reply p99, ms | 85, 120, 214 | 162, 232, 237 |
| Memory, GB | 9.5, 10.9, 9.8 | 10.7, 10.5, 10.6 |
| The whole run, with its set-up, s | 135, 149, 135 | 220, 204, 201 |

**Here 0.8.0 costs 12% more, and the whole run takes half as long again.** Neither is explained. Packets are cheap on one machine, so the exchange has little to save, and set-up may be waiting for its ticks.

## What to ask next

1. Run D's build with the threshold of B, and with shards kept on starved machines, beside 0.7.0, under one made-up thief on steady machines.
2. Find what the set-up waits for.
3. Make the shard worker cheaper, and move writes off a slow machine.
