# Only the sending fronts fell behind

**Problem.** With five of twelve machines killed at 2,000/s, up to 614 syncs got no reply in 60 s. In 0.5.0, 4 did.

**Cause.** Each node has two fronts, of which one sends. On five of the seven survivors the sender's loop ran 50 to 280 ms late for 20 s, and its neighbour's 4 to 12 ms.
It had inherited both lanes and clients, on a machine that gave it 0.6 of a core. In one profile, about half of its loop was sending.
That includes 13% for TLS in the general client, which asked each new server for its version.

Requests had at most a quarter of that loop, and polls gave way within that. One front built 3 sessions in 15 s.
The 15 s for which a poll gives way only ends its markup, and does not bound its wait.
Its `timeout` then began afresh, so 30 s in the queue and 30 s with no news pass the client's 60. That fits the times of the retries, but no single request was traced.

**Changes.**

| | What it does by itself |
|---|---|
| After a large loss, inherited lanes go to fronts that were not sending | A node's fronts use 42 to 70% and 43 to 62% of a core, where they used 46 to 61% and 31 to 47%. The latest loop is 39 ms late, against 280. The next change shares in that |
| The version is asked over the transactions' connection | One handshake for each server, not two. About 1,500 servers are asked after such a loss |
| A poll's `timeout` runs from its arrival | A poll that waited for its whole `timeout` is answered when its turn comes |
| Requests get half of a stretched turn, not a quarter | On a made-up clock with turns of 0.1 s, a queue clears in 5 turns, not 8 |

**Runs.** Twelve 4-core machines, `everyday`, one run in each row. The four changes were timed only together. Times are in seconds.

| Build | Stage | Reply p99 / longest | `/sync` p99 / longest | Remote p99 | Syncs timed out | Late replies in the last 20 s |
|---|---|---|---|---|---|---|
| 0.5.0 | 90 | 22 / 33 | 26 / 54 | 28 | 4 | 6 to 17% |
| Before | 90 | 24 / 38 | 47 / 86 | 24 | 614 | 34 to 44% |
| Before, traced | 70 | 16 / 24 | 38 / 53 | 19 | 106 | 26 to 39% |
| Before, less [the earlier changes](heirs-fronts-fell-behind.md), traced | 80 | 31 / 44 | 37 / 71 | 20 | 144 | 34 to 50% |
| With these changes, traced | 80 | 12 / 24 | 19 / 51 | 13 | 0 | 28 to 32% |
| The same, less sharing callers as they arrive, traced | 80 | 13 / 22 | 17 / 38 | 11 | 0 | 7 to 27% |

The last row is what we keep. Hosts took 1.3 cores in that run and 2.2 in the one above, which may be the whole difference, and both forwarded 1,200 frames a second.
But sharing callers as they arrive has never shown a gain, so it was removed, and [came back later](../placing-by-machine.md). A single death was not timed.

**Costs.** Servers got 18,500 events twice, against 11,400 to 13,800. Perhaps deaths that are noticed one by one move some lanes twice.
A server whose `/version` hangs delays its second transaction by 2 s, once for each sender.

**Wrong guesses.** That the earlier changes did harm. Without them forwarding takes 650 frames a second, not 1,450, but recovery is no better, and one survivor had its workers nearly idle.
That turns among addresses starved polls, as all load came from two: fronts that did not send had the same addresses, and kept up.

**Left.** The limits do not hold again, and after a minute 0.5.0 has fewer late replies. The machines are full.
Most fronts' loops are then under 8 ms late, but a call to store a transaction takes 62 to 88 ms, though an append takes 13.
Inherited lanes keep a subscription of their own, so a node decodes and signs events twice. Rebuilding sessions, restoring standbys and compaction still run during recovery.

**Five nodes recover.** Five nodes and their load shared three cores, and two nodes were killed at 800/s. The p99 to the reply was 4.3 s, and 776/s were readable. At 20/s straight afterwards it was 18 ms, and nothing was wrong or undelivered. That is one run, and says nothing of twelve machines.
