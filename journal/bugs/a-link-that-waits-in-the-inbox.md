# A link that waits in the inbox ordered nothing

**How it showed.** Seed 605 at eed73ba0, on three nodes with `--everyday 300 --press` on four full cores, failed `timelines` 1,736 times. Every example that names a room names the same one.

**What the record shows.** That room's remote events were being judged about 170 s after they were made, and one peer's transactions were acknowledged up to 100 s late.
A message had waited 60 s for its parent, a member event, and was shown behind a marked gap. That is as designed, though the peers were healthy and the delay was the cluster's own.
About 370 generations of its ancestors were still unjudged. As they were judged, they went to the end of the timeline, after that message, and they moved ahead of it a minute later.

| Complaint | Cause |
|---|---|
| Shown after a descendant, and `/context` not causal | This bug, or the [limit](../../docs/limits.md#4-causal-timelines) for a link that is missing. One event of the chain was never pushed, and the record does not say when it was fetched |
| Shown twice: 75 events, to one reader of sliding sync | That reader pages back to its newest event, which had moved ahead of others that it held. No reader of `/sync` got an event twice |
| An unmarked gap, for the same reader | Its pages did mark the gap. The judge takes only a mark on the last page, which that reader drops |
| Requests waited 327 s | The load is open, and was more than the cores could serve after `kill-all`. Its waits count from when each event was due |

**The bug.** The room placed a judged event by its own children in the timeline. Only a stranded message was also placed by the descendants to which the inbox's events lead.
A state event is never stranded, so while one waited, the ancestors behind it were not known to precede the messages after it. Three events show that, in 0.5.0 too. Once the link was judged, the order was right.

**Fix.** `rooms/inbox/ordering.py` keeps, for each event that a waiter lacks, its earliest descendant in the timeline, and passes that up each new link. A judged event is placed ahead of it.
A link that enters the inbox pulls its placed ancestors ahead, and makes the next sync `limited`. All of this is in memory, and is worked out again when a new owner sorts the inbox.

- Nothing is put ahead of a descendant that is compacted, since an extremity must keep its body. The ancestor goes to the end, and the next sync is `limited`.
- In room versions 1 and 2, senders choose IDs, so a waiting event may lie on a [cycle](#cycles-in-room-versions-1-and-2).

| Option that lost, by reasoning | Why |
|---|---|
| Walk each judged event's heirs in the inbox | Quadratic in a backlog, in any room with an open gap |
| Show no message behind a waiting state event | A quarter of a public room's events are memberships, so little would be shown. It also misses gaps that are crossed on a peer's word |

**A missed case.** The first version started only from open gaps. A stranded message whose parent is stranded too opens none, and one random room in a hundred showed that.

**Cost.** In a room with an open gap, each event that enters the inbox costs two more lookups. One that leads to a shown descendant is read up to three more times.
Ancestors that are placed ahead reach a device through a `limited` sync and paging, and no longer in its live timeline.

**Tests.** `tests/federation/test_links_that_wait.py`. `test_timelines_end_as_the_whole_graph.py` now checks the order through waiting events after every step. Before the fix that failed in 10 of 100 random rooms, and after it in none of 400.
Six of those fail another check, with and without this fix: an event stays soft-failed that `may_be_soft_failed` does not excuse. With forks, they are seeds 14 and 69 of version 6, 42 and 61 of 11, and 59 and 84 of 12.

## A second reading

A second reader, a model, tested the fix in one process, and not on a running cluster.

**A move reached only the first link.** When a descendant was pulled ahead, its waiting parent compared the new place with that same descendant's, found no gain, and told nobody. An ancestor behind two or more links stayed after the descendant.
Each waiter now remembers the place that it last passed on. Each such move costs a walk of the waiters behind that descendant.

**A wrong guess.** With all but the first events shuffled, 18 of 150 rooms were out of order, which looked like another bug. The seeded test had not imported `rooms.indexers`, so when it ran alone nothing followed a move. With the import, all 150 pass the check of order.

**Cost.** One chain of state events waited behind a shown message. These are seconds of CPU on a loaded machine, one run oldest first and one newest first. Every step read each link once for ordering, and the final order was right.

| Links | Taking them in | Reopening the shard | A cut | Judging them all |
|---|---|---|---|---|
| 2,000 | 0.6, 0.6 | 0.2, 0.2 | 0.1, 0.1 | 1.4, 1.2 |
| 20,000 | 5.0, 7.5 | 1.8, 1.8 | 1.3, 1.2 | 28, 31 |

Every cut walks the whole backlog again, and the room's writes wait for that. Judging cost twice as much for each event in the longer chain, for a reason that is not known.

**Room versions 1 and 2 are not a limit.** Their events usually cite parents with hashes, which prove descent as well as a later version's IDs do. Without a hash, a verdict proves no more about a parent's ID than the waiting event did. And a server can detect a cycle among the events that it holds.
So a server can do better than the first fix, which left those versions out. Only removing the exclusion is unsafe: on a cycle, a descendant would be pulled ahead of itself without end.

**The six soft failures are the specification's.** It tests an event against the resolved state of the extremities. In all six rooms, Synapse's code refuses each such event by the extremities that the room had then, and none of those was an ancestor of another, or descended from the event.
The audit assumed that only a state event on another fork can forbid an event. But a fork of messages carries an older state, and resolving that with the newer dropped the sender's join in four rooms. In the other two the sender was out in the current state, and only the event's own merge of forks put them back in.
`test_a_fork_with_no_state_event_can_soft_fail` asserts the refusals. The audit gains no excuse, as the wider one could hide a failure that a gap caused.

## Cycles in room versions 1 and 2

**Fix.** These versions now order across waiting links too. `rooms/inbox/cycles.py` finds the strongly connected components of the waiting and placed events, and a link on a cycle moves nothing: a cycle has no causal order.

**Why the work ends.** Until something moves, places are fixed, and a waiter is told only of an earlier descendant than it knew. Once something moves, only links on no cycle act, and each wakes only its own ancestors.
A pulled event lands in its descendant's slot, so the walk need not go behind the earliest such slot. A link that arrives during a pause, or an earlier slot, starts the walk again.

| Option that lost, by reasoning | Why |
|---|---|
| Refuse only to pull a descendant ahead of itself | Two shown events with two links between them overtake each other without end |
| Limit the pulls of each link | An honest graph can need more, and a cycle would turn again at every cut |
| Follow only links whose cited hashes match | A hash may be left out, and a judged link orders without one. The rule that nothing dated after the child's arrival moves holds for both kinds of link |

**Cost.** In these versions, a call that moves an event walks that link's waiting and late ancestors once more. So a long backlog in which every arrival moves an event costs quadratic time in all. That was not timed. Later versions walk nothing.

**Tests.** `test_links_that_wait.py` and the seeded test now cover both versions. `test_cycles_of_chosen_ids_come_to_rest` adds cycles to random rooms. Without the search it fails, at its limit of 50 moves of one event. All ran in one process.

**What the new rooms showed.** Three events stay soft-failed that the audit does not excuse, with and without this fix. They were [fixed afterwards](hidden-after-a-gap.md).

- Version 1, seed 8, with forks: two events whose own state has their sender joined, though that sender's leave is an ancestor. Sent in order, they pass. Across a gap, `latecomers.ignores_removal` refuses them, and closing the gap does not lift that.
- Version 2, seed 7, shuffled: one message in a room with no forks, for which both `ignores_removal` and `may_be_backdated` say yes. The cause was not traced further.
