# Records go to ledgers, and etcd keeps ownership

**Problem.** On twelve machines the median reply at 2,000 events/s was 70 to 220 ms, and it followed whichever machine led etcd. Every commit crossed that
machine's commit proxy, its etcd and its tunnels. An earlier prototype had cut the median to a third, but with rounds 4 ms apart it lost a fifth of the capacity.
[A still earlier one](commit-log.md) lost writes on an old disk.

All figures are from two sets of twelve 4-core virtual machines, A and B, at `--scale 1` with compaction. Stages were 40 s, and there is one run a cell. B's hosts took
1.4 to 3 of its 48 cores, and A's about 1.

## Making etcd cheaper first

| `everyday` at 2,000/s, set A, 1 shard worker a node | Reply p50 / p99, ms | etcd's cores |
|---|---|---|
| [Placement by load](placing-by-load.md) alone | 70 / 631 | 4.8 |
| And standbys and the archiver read the owner's memory; rounds and notices follow the load; the first changes to fronts and senders | 64 / 262 | 5.0 |

We expected the standbys' reads to be a quarter of etcd's cost. Taking them away saved nothing that we could see: the same change made rounds closer, and etcd's cost follows its transactions.

## The append path alone

`alternatives/ledgers/` is a patch with real syncs and TLS, no fencing and no recovery. It last ran at c1400c7. Rounds are 2 ms apart when idle, and 20 ms at full load.
The two sets ran at once, and then swapped.

| Offered | etcd on A | Ledgers on A | etcd on B | Ledgers on B |
|---|---|---|---|---|
| 2,000/s: p50 / p99, ms | 55 / 198 | **32** / 121 | 95 / 310 | **44** / 249 |
| 3,500/s | 111 / 794 | **58** / 960 | 174 / 835 | **94** / 1,821 |
| 5,000/s: got through | 4,511 | 4,326 | 4,138 | 3,986 |
| Cores of etcd + supervisors at 2,000/s | 5.2 + 1.3 | 1.4 + 3.5 | 4.6 + 1.3 | 1.6 + 3.4 |
| All busy cores at 2,000/s | 28.9 | 29.0 | 28.3 | 28.7 |
| Memory at 2,000/s, GB | 18.3 | 12.4 | 18.0 | 13.5 |

**Ledgers halve the median and save a third of the memory. They save no CPU, and cost 4% of the capacity.** At saturation their p99 is no better, as the busiest worker pays
for eight frames a round in place of one. We chose them because the median is what each remote server's queue is served by, and no tuning of etcd had reached 40 ms.

We first decided against building them, as the risk seemed too large for the gain. We changed our mind on seeing etcd's median follow one machine's neighbours.

## The design, and what it leaves out

| Choice | Other options | Why |
|---|---|---|
| A takeover puts the ledgers' records **into etcd**, and then opens as before | Copy them to a new ensemble | A closed shard looks exactly as it did, so restore, standbys and stored formats are untouched. It costs one write of up to a few MB a shard |
| **A move or a backup turns ledgers off** | Have the sealer fence every ensemble, and gather final heads | The cutover's exhaustive search stays valid as it is: the seal is only guarded on there being no ensemble. Replies take twice as long while a copy runs |
| So **etcd's data path stays in the product** | Keep one path | It is also the single node's, through the same `Log` interface, and the fallback when too few ledgers answer. Removing it would have added code |
| A **majority**, 7 of 8 | 6 of 7, which is all that five losses need | See below. It costs a seventh more appends |
| A restart draws a new boot name, and a restarted ledger never proves that a record is absent | Trust the disk | That was the old prototype's fault |
| Ledgers free records by the heads in etcd, read from the local member | Marks on each append | Heads only rise, so a stale read is safe, and a dead writer's records are freed too |
| In the supervisor, with one thread for syncs | A process of its own (reasoned) | No new port or certificate |

## What went wrong

- **6 of 7 failed an existing test.** With exactly half of an even cluster stopped, etcd starts again once one node returns. A record could then be only on that node, which is suspect, and on
  those still down. It was safe, but it waited where 0.3.1 served. A majority has no such case.
- **An independent reading found five holes** before any search ran. Two lost data: a node of 0.3.1 would have opened a shard without its ledgers, so the log's format is now 2; and `node remove` did not wait for
  ensembles to leave the node. Two stalled: one crowded ledger stopped all its writers, and a tail could outgrow a message. [The search](checking-the-promises.md#searching-the-ledgers) came after.
- **Lateness was first measured by the clock,** so a worker's own stall would have failed all its ledgers at once. It is counted in reviews.
- **An append costs a supervisor about 500 µs,** nearly half of it in the kernel, waking. Sharing syncs for up to 12 ms and reusing files took supervisors from 3.7 to 3.4 cores at 3,500/s, measured together. With
  `bulk` at 10,000/s, one worker a node in place of two took them, with those changes, from 4.9 to 3.9, and all busy cores from 28.9 to 22.5.
- **Two slow ledgers hold up every round,** and neighbours in the ring share most ensembles. A worker now replaces one that is 1.5 times slower than the median. Its gain was not separated from the machines' noise.
- **A node whose etcd was refused still wrote to its ledger,** and so touched a directory that it had promised to leave alone. It now answers fences only, until it has a program that fits.
