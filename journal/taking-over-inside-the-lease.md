# Taking over inside the lease, and sharing a dead node's clients

**Problem.** On twelve machines at 2,000 events/s, killing one node held a reply for 6 s, and killing five for 26 s. The targets are 5 and 20 s.

Every worker and front logged, each second, its CPU, its queues, its slow calls and a sampled profile. That probe was thrown away.

## Where the 26 seconds went

| Seconds after five were killed, with etcd's leader | |
|---|---|
| 0 to 2 | The election. It blinded every watcher, so the 2.5 s of silence were counted again |
| 4 to 6 | Shards opened |
| 4 to 17 | New owners worked off their backlogs, while a quarter of their time went to restoring new standbys |
| 0 to 12 | One node had three nodes' clients, and its line for TLS handshakes was up to 1,000 long at each front |
| 5 to 16 | Fronts that took over sending spent up to half their loop on handshakes with remote servers |
| To the end | That node kept those clients |

The machines' OpenSSL prefers P-384, at 3 to 6 ms a handshake. Five deaths bring 8,500 from clients alone, so a cheap curve should help much. We left the policy alone, and did not measure that.

## Each step

One run a row, of `everyday` at `--scale 1` with compaction, on the same twelve 4-core machines and with the same victims. The machines' speeds drifted, the leader was not always among the dead,
and other work on the server landed between rows. So only the large differences count, and the probe's finding beside each is the better evidence.

| Change | Longest reply, s: one killed | It returns | Five killed | What the probe showed |
|---|---|---|---|---|
| Before (`3c79029`) | 6.1 | 5.4 | 25.8 | |
| Early takeover, standbys give way, one handover at a time (`34b8c28`) | 4.7 | 1.0 | 22.4 | A single death's shards answer after 2.4 s, from 3.2 to 4.8. The rest was the line for handshakes |
| Surges of connections are shared (`712cb2f`) | 3.9 | 0.7 | 18.0 | The worst line clears in 5 s, from 11. The fullest front has 1,600 connections, from 2,300 |
| Outgoing handshakes in threads (`eb7d3a3`) | 3.9 | 1.2 | 21.8 | One worker got five orphans and fell 3,300 calls behind. This change's own gain was hidden |
| Orphans are spread by backlog, and early calls wait (`b51b5f1`) | 2.8 | 1.0 | 11.4 | The longest queue is under 1,000. One machine had also become much faster |
| Balancing never waits for handovers (`28343cc`) | 3.0 | 1.6 | 13.5 | No gain here: see below |

## Noticing a closed socket, safely

| Option | Verdict |
|---|---|
| Take a refused connection for a death | Wrong. A firewall refuses too, and a cut-off front keeps its lease. Planted in the simulation, it gave stale answers on five seeds of six |
| A lease of 1.5 s, with 2.5 s still allowed for silence | Reasoned only. It is safe and would gain a second, but every election would stop all reads, and fronts would renew more often |
| Plan early, and claim only after the lease | Reasoned only. Recovery and the backlog would still come after the wait |
| **Remove the worker at once, and hold its heirs' first commit until its lease is over** | Fencing, recovery, restores and the waiting operations all fit inside the wait. Nothing shows before a commit, so one gate covers replies, pushes and outboxes |

The removed worker's last heartbeat stays in the log meanwhile. Any shard that opens waits for it, as it may have passed through other hands, and so does a cutover.
**The lease is now the floor**, so the aim of 2 s needs a lower `failover.timeout`.

## The heir's clients

| Option | Verdict |
|---|---|
| Reset connections while the line is long | Reasoned only. The simulator's clients would try their next address, but many real ones would just fail, and so would all who know one address |
| Pass on polls after the handshake | Reasoned only. Sync's own work was an eighth of that front's time |
| **Forward the bytes of connections that still wait for their handshake** | Works for any client. It needs one certificate on all nodes, and costs a hop for as long as the connection lasts |

Only fronts with clearly fewer connections take any, so that a cold start, which reaches all alike, is not forwarded. A flood of handshakes at one node can now reach other nodes' handshake threads, up to 32 waiting at each.

## What went wrong

- **Waiting for heirs to settle stopped all balancing.** We held balancing while any handover was queued, and let a busy heir rest 15 s between shards. In the long fault run, five returned nodes then stayed
  empty for three minutes beside two full ones. We found that in the logs and the code, and did not reproduce it. No pause may depend on an overloaded worker catching up.
- **That hold was there to keep a test's seed passing.** The seed had found a real dead end: the busiest shard could not reach a faster machine if clearing it overfilled a third. The balancer now looks one move further.
  Its first version crashed with exactly two workers.
- **Retries cost more than restores.** A worker with four shards to restore spent more of its time refusing calls for them, ten times a second each.

## What is left

- **After five, the limits do not hold again.** Seven machines are about 70% busy, and 1 to 4% of replies stay late in most windows of 5 s, where 1% is allowed. Only a cheaper event will end that.
- A frozen node's own clients wait for their own time limits. Its shards were back in 4 s.
- While etcd elects a leader, every shard whose ledgers included a dead node waits too, for about 1.3 s.
- Not run: five nodes in a row, whose clients all go to one (we lost a machine during that run); a power cut; a slow disk; 5,000/s.
