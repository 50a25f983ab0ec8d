# The cutover: who answers, and what becomes of open requests

**Stale reads.** The new cluster must not commit while an old owner can still answer.

| Option | Verdict |
|---|---|
| Keep reading under the seal, and wait out the leases after the handover | Reasoned. Adds 1.5 to 2.25 s to every cutover, and puts a timer in the proof of safety |
| **Owners let go at the seal, and the handover is committed only once all have** | Built. It overlaps the proof, and a dead owner costs only the usual failover timeout |

The price is that reads wait too, and that a rehearsal empties the shards' caches.

**Open writes.** Creating a room or logging in takes several calls, with values that the front draws at random.

| Option | Verdict |
|---|---|
| Answer 429 | Reasoned. The client repeats the request, and gets a second room |
| Replay the request on the new cluster, with call IDs derived from it | Reasoned. The stored reply would belong to other random values |
| **Let the handler finish on the old front, and relay its calls under their IDs** | Built. The stored replies move with everything else, so each command happens once |

Reads, parked `/sync`s among them, are dropped and asked again. Background work is not relayed, or there would be
two senders for each peer.

**The key.** Sent ahead in the clear, it would leave an aborted standby able to sign. Sent after the handover, it
could be lost with the old cluster. So it goes ahead encrypted with the old key's own signature over the target's
ID, and the handover reveals that signature. Decrypting is also how the handover is checked.

**Noticing quickly.** Views reach a front in up to 0.6 s, and a cutover needs three such steps. A phase before the
seal tells every process to poll the log each 25 ms, which costs nothing outside a cutover.

**The search.** The network is a set that only grows, and anything in it may be acted on at any time, so loss,
repeats, reordering, stale reads and any number of drivers need no steps of their own. One target with two
attempts and two writes has 15,774 states, and two targets with one write have 7,250. It catches six planted
faults. It covers the protocol, and takes the log's compare-and-swap and the copy on trust.

**What the search could not see.** Under a workload, nine writes hung for as long as we waited. When a shard closed,
the second operation waiting for a lock never woke. Every graceful handover of a busy shard had the same fault,
and the small tests of a move had passed, since no two of their requests waited for one room.

## The seconds after the handover

On real machines the seal lasts 0.1 to 0.35 s whatever the data, but sends waited far longer: the new cluster starts cold.
Each figure is one run.

**Filters.** With a room of two million events, the longest send was 2.3 s, against 0.8 s in a small room of the same server.
We suspected the compaction that restarts at the handover. A trace of the vault reads showed something simpler: the first event on
the shard loads the filters of its anchors, 16 of them, one after another.

| Option | Longest send, three nodes to one, `bulk` at 2,000/s |
|---|---|
| One at a time | 2.3 s |
| **Up to 32 at once** | 1.03 s, and 1.04 s with a room a twentieth the size |
| Load them on the standby beforehand | Reasoned. The only option that is flat at any size, but the cache is keyed by an open shard |

So the wait still grows with a shard's anchors, by 3.4 MB of filters for two million events. A failover gains the same.

**Syncs.** Under `everyday`, twelve nodes to twelve, the longest send was 5.7 s. Every parked `/sync` is asked again at the
instant that the held writes are, and builds its session from nothing.

| Longest send / p99 to `/sync` | Three nodes to one, 600/s | One node to one on two cores, 100/s |
|---|---|---|
| All at once | 1.6 / 2.7 s | 1.9 / 3.4 s |
| Each `/sync` at a random time, 1 to 4 s later | 1.2 / 3.8 s | 1.4 / 4.1 s |

The gain is modest, and in the first pair the calm p99 differed by as much. It was kept at first because both pairs agree, and [later removed](bugs/a-cutover-hid-messages-from-matrix-js-sdk.md). The next run
on twelve nodes gave 3.6 s. That one also had 48 cores for the new cluster in place of 40, and a calm p99 of 119 ms in place of 193, so the
change cannot be credited with all of it. Copying sessions across was only reasoned about: they are a front's memory, and the fronts differ.

**Which node.** Each old front used to forward through one new node picked at random, which gives some four shares and others none.
Requests now spread by their token, so a device keeps its front. This was reasoned, and not measured by itself.

**Not explained.** In one run of the twelve-node fault tests, at commit 87be138, the first two failed before their faults were applied, about
two minutes apart, which is how long a test waits for a cluster to start. Their logs were lost. The same tests then passed at that
commit on that machine.
