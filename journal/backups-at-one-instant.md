# Backups: one instant of the log, and a restore that knows what it lost

**Problem.** There was no backup. A copy of running nodes came back with 4 of 48 shards stuck, because the log of one moment named
blobs that the vault of another had already deleted. A copy of stopped nodes worked, and then signed a second checkpoint number 1.

## Taking one

Shards post effects to each other, so copying them one by one gives a join in the room and not in the account. But all of them commit to
one log, and an effect leaves only after its cause is committed. One read of every head is therefore a consistent cut, at no cost.
The difficulty is that the blobs of that instant are deleted within a second of being replaced.

| Option | Outcome |
|---|---|
| A standby cluster of one node that follows as in a move | Reasoned. It needs an engine with every shard, and updates its only copy in place, so a crash or a mistake on the server ruins the backup too |
| Have owners keep condemned blobs while a backup runs | Reasoned. It ends in one round, but spends the budget for as long as a throttled copy takes, and a failover's sweep would have to know of it |
| **Choose a later instant if a blob has gone** | Built. Each round copies only what is new since the last. Only the move's pin, which puts off snapshots, touches the server |

Rounds shrink only if the copy is faster than the server replaces data. On three nodes under `everyday` at 400/s with compaction
running, where a backup of 6 to 14 MB was mostly new each time, it took 2 rounds at the default rate (twice) and 3 at 1 MB/s. At 200 kB/s, below what the
server wrote, it was no nearer after a minute. So the command now gives up, and says why, after five long rounds that did not shrink.

The records still in the log become one more segment, so a backup is only blobs and manifests. That was not the first plan, which wrote them into the new
cluster's log as a move does. Nothing trims a sealed log, so a tail over half of a small cluster's allowance would have waited for ever.

The check is a real restore: `Replica.catch_up` into a scratch engine, from the files. It also gives the exact list of blobs at the instant, which no
owner can. So the backup knows no table and parses no record. It does not compare rows with the live owners, as a move does, since they have moved on.

## After a restore

Others remember the lost future. The restore adds one record to each shard, with the two times, and everything else reads that row.

| Option for making the changes | Outcome |
|---|---|
| Run them offline, in the scratch engine | Reasoned. Atomic, but it needs a second host for shards, with an outbox that cannot deliver |
| **Read the row where a number is given out, and do the rest in a job** | Built. One-time keys and counters are right from the first request, with no pass over the accounts |

Counters jump to the time of the restore in milliseconds. A server cannot know how far its lost future counted, so something from outside is needed. Randomness
would not rise from one restore to the next, and peers compare stream IDs. This is the one place where a clock that is set far back could repeat a number.

A gap that names no parents marks the place in each room. That reuses all three ways of marking a gap, at the cost of one look-up for each later event,
which rooms that were joined over federation already pay. Every room gets one, even if it lost nothing, because the server cannot tell.

Matrix has no request for a room's extremities. The template from `make_join` lists them, so the server asks for one and never sends it. Against Synapse that brought
back every event of the lost time, our own included, with nobody speaking (`tests/backup/test_after_a_restore.py`). Sends are not held until then:
a dead peer would hold them for good, and the fork that can result is one that Matrix merges.

## On real machines

One run, at 2b4c755, on machines of 4 cores. Three RocksDB nodes held 24 rooms, and shared half with a second Cairn. Members of both sent 830 messages a second for a minute.
Two backups were taken meanwhile, the second in 3.3 s, copying 7.9 MB of 13.5. The three nodes were then stopped, and five SQLite nodes restored it in 6 s, their start included.

| Checked | Result |
|---|---|
| Messages acknowledged before the backup began | All there, once each |
| Later ones in the shared rooms | All fetched back from the peer, with nobody speaking |
| Later ones in the other rooms | Gone, about 470 a room, behind a gap marked `restored` |
| Each member's sync token from the lost time | Gave a `limited` timeline |
| New messages both ways, the state on both servers, a compaction, `cairn verify --against` | Passed |

Synapse and matrix-js-sdk were not on those machines. They meet a restored server in `tests/real_clients/test_restored_server.py`, on one.

## A message that seemed lost

About one run in fifty of the test with matrix-js-sdk never showed one message from after the restore. The server had it, and the client had its key. The client
had sent a message of its own while its sync was still backing off. On finding that message in a `limited` timeline, the SDK takes the timeline to be
continuous and throws away all before it. Forcing that order lost the message in 2 runs of 3, and in none of 3 with `pendingEventOrdering: "detached"`,
which keeps unsent messages out of the timeline. The test runs with that, and with the default, where the client reads a message before it speaks. The server cannot help, since the timeline must be `limited`.
