# Fronts with roles, spare workers, and counts across a cut

A model that wrote none of these tested them on four cores of a crowded machine. No run lost data or gave a wrong answer.

## Found and fixed

- **A node would not start if another program had port 7476,** which 0.7.0 left free. It now logs a warning and runs without its ports for long-polls.
- **A drain sent all syncs from the usual ports to the front for writes.** The front for polls had no connections of its own, so it refused every passed sync at once, and the other built each session again.
  It now answers for its own node throughout. On a drained node it gave 0 of 5 replies before, and 5 of 5 after.
- The proxies' sites now say that a second server on a machine must change both addresses, and that 7477 serves the admin API too.

## Runs

| What | Outcome |
|---|---|
| Unread counts of four devices against first syncs, on three nodes with roles. Threads, receipts, mentions, redactions, 371 cuts and two kills, with seed 11 | 3,700 checks, and all agreed within 3 s |
| Fronts killed three times and paused twice, with readers on each port and on both, who often hung up | 665 messages and as many to-device messages, each once and in order. The longest wait was the pause's 8 s |
| 20 odd syncs on both ports, and 900 polls that hung up | The same statuses, and no growth in memory |
| From 0.7.0, back, forward and finalized, with three fronts and spares forced on and off every 12 s | Passed |
| `cairn compact` of 90 rooms, with and without `--dry-run`, beside 0.7.0 and at levels 7 and 8 | Dry runs changed nothing, and gave the same totals. With its node killed at level 8, all were cut and it reported 89, as the limits say. The kill at level 7 came too late |
| The client tests of syncs, with three fronts | 129 passed. The last few were stopped for time |
| The promise checker on five nodes, with a kill and a drain: seed 1 with one front, and seed 2 with three | Both passed, with outages of 23 and 10 s, and of 8.5 and 9.4 s |
| Existing tests of moves, backups and floods, with forced spares, while far too much else ran on the same cores | Seven passed, and then three tests of moves timed out. The rest were stopped |
| Those three again | Two passed. In the third a spare joined during a rehearsal, shards were dealt to it, and the cutover was refused as too slow |

In the checker's first run, shards were taken over within about 2 s of the death being seen. The rest of the 23 s was a backlog on cores that were late before any fault, and the handovers as the node returned.
A draining node's shards are exempt from moving one at a time, and each took at most 1.1 s. The earlier outage of 68 s did not recur, and its cause is still unknown.

Not tried: the rules for full machines, a real firewall, and a real limit of 2 GB. By the sizing rule, such a node has one front, and so no roles.
