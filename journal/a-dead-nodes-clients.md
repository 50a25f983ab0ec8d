# A dead node's clients

**Problem.** On twelve machines two thirds busy, killing one node gave a longest reply of at least 24 s, against a target of 10 s.
0.2.0 had given 8 s on other machines, and a light load gives 3.5 s. That run kept no profile, so what follows rests on a local copy of the symptom.

## Finding it

Six nodes on nine cores of a shared 32-core AMD EPYC machine, with twelve shards, and one front and one shard worker each. The load was
`everyday --scale 0.6 --rate 1400 --compact 60s`, which gives a node 1,200 online members and keeps those cores about two thirds busy.
The kill came after 60 s or more, and the node returned 12 s later. A throwaway probe recorded every worker's queues and stacks each second.

We expected cold rooms. But at `--scale 0.2` the longest reply was 5.6 s, and at 0.6 it was 12.3 s at the same rate. It followed the number of clients.
The new owners were serving after 3 s, while 1,360 connections stood in one front's line for handshakes, some until they timed out at 10 s.

The simulator's clients go to the next address in their list, as those given a fixed order of addresses do. So one node, the **heir**, gets them all. That
stays as it is. Their pauses between tries are at most 0.5 s, and explain little. From here on the heir was pinned to two cores, so that it could not borrow others'.

| Seen | Cause | Now |
|---|---|---|
| The line for handshakes took 10 s to clear | Each costs about 3 ms, as this machine's OpenSSL is set to prefer P-384. They had a fifth of the loop, and half after 3 s | Two threads do them (`api/handshakes.py`). The line clears in 4 to 8 s |
| Writes then waited at the heir's turnstile, whose turns lasted 200 ms | A poll was counted as 150 µs. One that is behind shares its reply with nobody, and may rebuild a session | Polls are surcharged as the oldest write waits, for at most 15 s (`api/turnstile.py`) |
| A new owner's queue held over 1,000 calls for 10 s | Reads that were only queued looked stalled, so the lobby kept letting more in | A busy worker did not take reads for stalled. [Taken out again](#what-is-left) |

| Option | Verdict |
|---|---|
| A larger share of the loop for handshakes | Reasoned only. The loop was full, and a second core was not |
| A cheaper curve | Not tried. That remains the machine's policy |
| Pass resumed syncs on to idle fronts | Reasoned only. The heir would still do their TLS, and sessions would be built twice |
| Threads alone | 6.4 s on a quiet machine. With another program taking up to 0.6 of one of the heir's cores, 22 to 32 s, against 35 s before |
| Threads, and polls surcharged by their own wait | 10.8 s with that other program. But polls stayed in line for 8 s after the writes had caught up |
| **Threads, and polls surcharged by the writes' wait** | Does nothing unless writes are waiting. Not run with that other program |

## Results

The machine's other load rose during these runs. A front's work came to cost a fifth more CPU, and so the cluster was nearer its capacity. Compare only within a block.
A row with three figures is one cluster, in which three nodes were killed 32 s apart. Clients do not go back, so its later kills are harder. Every answer was right and every event delivered.

| One node of six | Longest reply, s | Longest to `/sync`, s |
|---|---|---|
| *A quiet machine* | | |
| 0.2.0 (`3631f9f`). The victim also led etcd | 17.5 | 20.5 |
| 0.3.0 | 11.5, 13.3, 16.6 | 12.6, 14.6, 18.4 |
| Threads alone | 6.4 | 8.2 |
| *A busy machine* | | |
| 0.3.0 | 18.9, 23.1, 21.5 | 21.8, 24.6, 25.3 |
| Threads, and polls surcharged by their own wait | 8.8, 7.2, 10.5 | 18.0, 13.1, 14.1 |
| All but the lobby | 15.0, 11.1, 7.5 | 20.1, 19.3, 13.6 |
| **All three** (`a509e99`) | 7.5, 7.9, 11.7 | 12.1, 15.0, 29.1 |
| The same, on a new cluster | 9.8 | 26.0 |
| *A machine that also ran the test suite* | | |
| All three. The heir led etcd | **19.5** | 30.3 |

So we found no regression since 0.2.0, though that is one run. Replies come about twice as soon, and **the target of 10 s is still not met every time**.
Members' worst wait is no better on a busy machine. The lobby's own gain is within the noise.

| Three nodes of seven for good, with etcd's leader, at 1,200/s after 30 to 50 s | Longest reply, s | Longest to `/sync`, s |
|---|---|---|
| 0.3.0. All three's clients went to one node | 35.2 | 38.1 |
| All three changes. The clients went to two nodes | 16.4 | 26.0 |
| The same. They went to one node | 30.6 | 39.2 |
| The same, beside the test suite. It was 20 s behind before the kill | 40.4 | 64.7 |

These are within 60 s, and show no clear gain.

Lasting overload of one front is about as it was. With `--scale 0.1 --rate 3000 --seconds 20 --cores 2`, 0.3.0 delivered 1,167/s, with a p99 of 36 s to the reply and 37 s to `/sync`.
Threads and the first, harsher surcharge gave 1,248/s, 27 s and 39 s. That is one run each.

## What is left

- **The lobby's change was taken out** (fc30226; it last ran at 1604f12). Its gain was within the noise, and it is a suspect in [the long run that failed](checking-the-promises.md#the-last-run-failed).
  It was five lines, and is not kept elsewhere. The row "All but the lobby" is the server as it stands.
- **The heir keeps twice the clients,** even after the node has returned. If it cannot carry them, it stays overloaded. A balancer that spreads a dead node's clients should avoid most of this; we did not try one.
- **Both shards of a dead worker may have the same standby.** That happened in the runs of 15.0 and 9.8 s. Standbys are spread when first chosen, and not afterwards.
- **Every reader of a moved shard asks its new owner to catch up,** at about 1 ms each, since a failover empties the fronts' tails.
- None of this was run on twelve machines. [Later runs there](taking-over-inside-the-lease.md) led to sharing the heir's clients.
