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
