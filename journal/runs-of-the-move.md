# Runs of the move, up to 0.3.1

The runs behind the first figures in [the manual](../docs/moving.md#figures). Its table of faults was taken at 09b1a7a.

Unless it says otherwise, each row is one run at 2,000 events/s, from SQLite to RocksDB, on virtual machines of 4 AMD EPYC cores whose speed varies.
Beside the [workload](../docs/developers/simulator.md#the-workloads), a large room took 100 events/s and a member sent 20. Every room was
being compacted, over and over. The load used the old cluster's addresses throughout. In no run was a request refused,
retried or lost, and neither cluster passed a fifth of its budget.

## Twelve nodes to twelve

The old cluster had twelve machines. The new one shared seven others, with 40 cores, in the first run, and nine, with 48, in the
second. The large room had two million membership events and 200,000 members.

| Workload | Copied | Reply p99 before | Worst 20 s of the copy | Sealed | Longest send in the cutover | Commit |
|---|---|---|---|---|---|---|
| `bulk`, scale 0.05 | 360 MB in 86 s | 107 ms | 112 ms | 0.20 s | 2.4 s | 286b277 |
| `everyday`, scale 0.1 | 398 MB in 85 s | 119 ms | 197 ms | 0.28 s | 3.6 s | 09b1a7a |

Both meet the targets, of twice the p99 and 5 s, and miss the aim of 1 s. In the second, an event took up to 7.3 s to reach `/sync`.
An [earlier run](cutover-holds-and-relays.md#the-seconds-after-the-handover) of it, on the seven machines, held a send for 5.7 s.

The state and checkpoints of every other room, 451 and 901 of them, matched across the cutover. So did the large room's
checkpoints, and each of its memberships was the one sent.

## The pause and the size of the data

Three nodes to one, each on its own machine, under `bulk` at scale 0.02, at commit 01afd64 with 6012810.

| Large room | Copied | Sealed | Longest send in the cutover |
|---|---|---|---|
| 100,000 events | 39 MB | 0.15 s | 1.04 s |
| 2,000,000 events | 344 MB | 0.14 s | 1.03 s |

With uploads and account data in place of a room, light traffic, and three nodes a side on one 8-core machine
(`python -m tests.move.measure_pause 30 300`, commit 09b1a7a), the seal lasted 0.05 s at both 30 and 304 MB. The longest sends took 0.24 and 0.27 s.

## Sharing machines

With both clusters on the same three machines, the standby took about a core of each.
`bulk`'s p99 went from
117 ms to 554 ms during the copy, and 307 ms afterwards. With the standby on a machine of its own, it went from 106 ms to 123 and 154.
