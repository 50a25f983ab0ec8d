# Runs on twelve nodes, and each fault's time

These are the largest runs of [the promise checker](../docs/developers/faults.md) from 0.4.0 to 0.7.0.

## Runs

Each once, with compaction running. [Another entry](runs-under-faults.md) has the commits, and the earlier runs that failed.

| Source | Where | `everyday` | Faults | Verdict |
|---|---|---|---|---|
| A late build of 0.7.0 | Twelve nodes on one machine, seed 3902 | 500/s, for two minutes | Five killed, and a move with five killed in each cluster | All 14 promises held. The longest wait was 18.5 s, and 8.7 s in the cutover |
| 0.6.0 | Twelve nodes on one machine, `--press`, seed 3901 | 1,000/s | Five killed, five erased, a rolling restart, a move with five killed in each cluster, and five paused | All 14 promises held. The longest wait in the cutover was 31.9 s. On these overloaded cores, [syncs waited up to 100 s](promises-of-0.6.0.md#runs-after-the-last-fixes) |
| 0.6.0 | Twelve nodes on one machine, seed 3902 | 500/s | Five killed, and such a move | All 14 promises held. The longest wait in the cutover was 8.4 s |
| A late build of 0.4.0 | Twelve machines of 4 cores, `--press` | 1,000/s | 35 in a random order and a move, in 27 minutes of a 30-minute load | All 14 promises held. The longest wait of a member was 169 s, during the move |

## Time to recover

From the run of 0.4.0 at 1,000/s: `external --seed 1306 --rooms 24 --rate 20 --everyday 1000 --scale 0.05 --processes 6 --press`.
They were virtual machines of 4 AMD EPYC cores with a budget of 6 GB, and one of 8 cores for the load, joined by software
tunnels. Their host cut the power, the network and the disks' speed. Each figure is of a single fault, and can differ threefold between runs.

- **Outage** is the longest time that any of the checker's rooms went without an acknowledged send. Each gets one
  every 0.5 s. The targets for the longest reply were 3 s after one node dies and 10 s after five. A cutover's was 5 s.
  They were set for 2,000/s, twice this load. Figures in bold miss them, counting a pause as a death.
- **p99** is of the time to a reply, for the checker's clients and remote servers, from this fault to the next. A client
  spends 2 s or more on each silent node that it picks, and nothing steers it away.
- **Whole** is when `cairn status` listed no problem but handovers of shards, from the start of the fault and to within about 3 s.
  It is blank if there was no other. "Over" means that the next fault came first.

| Fault, on RocksDB | Outage, s | p99, s | Whole, s |
|---|---|---|---|
| None, while the disks were being filled | 2.1 | 1.4 | |
| Kill one node, for 8 s | 1.2 | 0.5 | 13 |
| Kill etcd's leader, for 8 s | **4.1** | 1.1 | 19 |
| Kill five, for 10 s | 3.0 | 2.4 | 26 |
| Kill seven, for 5 s | 14.6 | 20.1 | 22 |
| Drain and restart one | 1.4 | 0.3 | 10 |
| Pause one, for 10 s | 2.1 | 2.4 | 14 |
| Pause the leader, for 10 s | **3.7** | 2.9 | 13 |
| Pause five briefly, to copy their disks | 1.6 | 1.3 | 4 |
| Pause five, for 10 s | 4.5 | 11.0 | 14 |
| Power loss of one, for 5 s | 2.9 | 1.4 | 10 |
| Power loss of five, for 5 s | 5.4 | 4.9 | 20 |
| Power loss of all, for 2 s | 21.2 | 19.5 | 31 |
| The same, and five return with disks 13 minutes old | 20.6 | 20.6 | 39 |
| Erase five, for 5 s | 2.9 | 2.7 | 35 |
| Pause five for 15 s, then erase five others | 9.3 | 18.4 | 36 |
| `lose-overlap`, with no majority for 11 s | 24.7 | 29.8 | 58 |
| Partition five, for 15 s | 4.1 | 10.6 | 18 |
| Five cannot hear, for 15 s | 8.0 | 11.3 | 17 |
| Five cannot send, for 15 s | **11.8** | 17.0 | 21 |
| Partition six from six, for 10 s | 14.1 | 13.6 | 16 |
| One node's link with 200 ms of delay and 5% loss, for 15 s | 3.3 | 2.2 | 10 |
| One node's link at 1 Mbit/s, for 20 s | 3.4 | 2.4 | 24 |
| Five disks at 20 operations a second, for 15 s | 4.3 | 5.1 | 18 |

The server then moved to a SQLite cluster on the same twelve machines. The two shared their cores, and each fault hit both.
The copy of 0.6 GB took 96 s. `cairn move cutover` took 7 s, of which it was sealed for 0.7 s.

| During the move | Outage, s | p99, s | Whole, s |
|---|---|---|---|
| The start of the copy | 1.8 | 3.0 | |
| Kill the leader | **3.5** | 41.4 | 24 |
| Power loss of all | 35.6 | 39.9 | 52 |
| One slow, lossy link | 6.9 | 31.9 | 23 |
| Pause five | **12.2** | 27.6 | 20 |
| The cutover, with the wait for it | **12.6** | 13.1 | |
| Stop the old cluster | 1.2 | 0.8 | |

| Afterwards, on SQLite | Outage, s | p99, s | Whole, s |
|---|---|---|---|
| Power loss of one | 2.6 | 1.1 | 12 |
| Kill five | 3.1 | 2.8 | 25 |
| Kill seven | 16.0 | 16.3 | 14 |
| Pause five | 4.8 | 5.5 | 14 |
| Power loss of all | 21.2 | 29.2 | 42 |
| Erase five | 3.1 | 2.9 | 35 |
| Five cannot hear | 6.7 | 9.8 | 31 |
| Partition six from six | 12.0 | 11.6 | 16 |

## What these leave out

- Nodes of one core recover more slowly than the table says: 25 s after five were erased, and 55 s after a power loss with five old disks.
- The run of 0.4.0 at 1,000/s had a fifth of the target rate, and a twentieth of the rooms and members. No room was large. It had no full disks, damaged files or clock jumps,
  which only the seeds had.
