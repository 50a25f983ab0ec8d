# Distances, crowds, bursts and several devices

**Problem.** In `everyday` every peer is next door, at most eight servers speak in a room, the rate is even, and a member has one device.
Each of those needed an option that leaves a seed's usual traffic as it is. The options in the first table were reasoned about, and only the choices built.

| Question | Choice | Not chosen |
|---|---|---|
| Who speaks in a crowd | New servers, in the room's own cell | The room's listeners. They live in other processes, so two would send as one origin at once, and the one that is asked for a withheld parent would not have it |
| How much a crowd says | A tenth of all events, all remote | The large room's own share, about one event a second at 2,000/s. Raising that share would raise its local events too, and measure only their fan-out |
| Where distance is added | Waits in the scripted servers and their links | The kernel's `netem`, which needs root and a rule for each port. The price is that a handshake ends at once, and its time is charged to the first request |
| Whose time the way is | Taken off a transaction's reply | Leaving it in: a far server would miss 250 ms with an instant answer |
| What a burst is | The same events, with their times drawn together | Extra events, after which no two runs have the same work |

## First runs

One node pinned to four cores of a 32-core machine, **all shared with other work** that varied from run to run. One run each, of 20 or 30 s. Every answer was right.

| `--scale`, rate | Option | CPU for an event, ms | Reply p50 / p99, ms | p99 to `/sync` / to a peer, ms |
|---|---|---|---|---|
| 0.05, 300/s | None, on starved cores | 5.4 | 151 / 4,710 | 13,869 / 2,534 |
| | `--round-trip 100` | 6.0 | 12 / 165 | 786 / 1,648 |
| | `--speakers 2000`, on starved cores: 91/s got through, and the stage was not complete | 10.3 | 5,001 / 36,222 | 42,506 / 35,151 |
| | `--speakers 2000` | 7.1 | 18 / 232 | 670 / 2,225 |
| 0.005, 200/s | None | 7.9 | 12 / 39 | 246 / 463 |
| | `--burst 5` | 6.6 | 15 / 76 | 267 / 1,173 |
| | `--devices 3` | 8.7 | 14 / 100 | 522 / 810 |

The server was not changed for any of these. Two leads are open:

- In the better run with a crowd, the five seconds of warm-up had a p99 of 5 s to the reply and 8 s to a peer. We suspect the first connections to 2,000 servers, but took no profile.
- A speaker who has long been silent forks from far back. Past 4,096 changes of state that leaves [the shortcut](lagging-states.md) for the resolver, and no run was long enough to get there.

## After overload

Three nodes on two shared cores, `everyday` at `--scale 0.01`, one run. Each stage began when the one before had drained.

| Stage | Readable/s | Reply p50 / p99, ms | Shards on each node | Memory |
|---|---|---|---|---|
| 60/s for 15 s | 60 | 17 / 136 | 16, 16, 16 | 1.2 GB |
| 1,200/s for 60 s | 745 | 9,484 / 50,890 | The same | 2.0 GB |
| 60/s for 15 s | 59 | 20 / 142 | The same | 2.1 GB |

All 71,976 events of the overload were delivered, the last about 37 s after it ended. No shard moved and no worker was taken for dead. That is 1.6 times what the cluster got through, not three.

A second run offered 2,400/s for 60 s, which is 3.2 times that rate, and **did not show a recovery**. The cluster got through 534/s, and 124,001 of 143,959 events were readable
when the 170 s allowed for draining ran out. The rest of the load was then dropped. In the next 12 s at 60/s, the reply took 103 / 571 ms, against 14 / 80 before, and the limits were missed.
That stage began with requests still open, and none followed it, so the time to recover is unknown. No answer was wrong, no shard moved and no worker was taken for dead.
