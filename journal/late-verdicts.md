# Late verdicts: cuts, stale extremities and the upgrade

## The problem

After [the rules for late events](shown-before-the-verdict.md), a timeline still depended on the order of arrival in three ways. The seeded comparison with Synapse's code excused the first two.

| Fault | Fix | Cost |
|---|---|---|
| `link-behind-cut`: a cut freed stranded messages, so their descendants never got a verdict | A redacted copy of each stays until its verdict or the anchor horizon (`write/unjudged.py`) | A row for each stranded message |
| The same: a cut freed the parents' IDs, so a pardon could not reach an ancestor | They stay until the horizon (`write/links.py`) | A sealed row for an event whose only parent is not the one before it, if it is refused or late beside a gap, or [may yet move](moved-events.md#going-by-descent) |
| A stale extremity soft-failed an event for good | The event is tested again when a gap closes, by the extremities of that moment less the stale ones (`gaps/soft_failures.py`) | Two rows for each soft failure beside a gap, and one for each gap. Closing a gap reads the room's failures |
| `old-gap-verdicts` | Migration 61 (`repair/old_verdicts.py`) | It reads every uncompacted record once, and cuts wait for it |
| 0.5.0 did not note whether a peer's state at a gap named an unverified event | The room's servers are asked again (`federation/fetch/shard/old_edges.py`) | One or two requests for each such gap, in rooms that had an unverified event |

The migration withdraws a stranded message that today's rules would keep waiting, even an honest one whose auth event is lost. It cannot be told from one that cites a made-up event, and it comes back with that event.
It moves a late ancestor out from behind the cut if the child there was stranded or refused. 0.5.0 kept no trace of whether something had descended from a refused child, so some that a checkpoint does cover are shown too.

## How it was checked

In the seeded comparison, a soft failure had five excuses. It now has two: a state event on another fork, and a cut that freed the event while it was soft-failed and a gap was open. So a room without forks ends with no other soft failure at all.
An event that is pardoned after a cut has passed it need not be in the timeline.

| Version | Rooms without forks that failed | Why |
|---|---|---|
| The first | 5 of 240 | A stranded message got no links, as they were written before it counted as late. And a refused event from before any gap has none, so its list of extremities must serve |
| The second | 0 of 400, and then 2 of 300 new ones | The event that closes the last gap needs links too. And an event can reach a stale extremity through events that came after it |
| The last | 0 of 300 new ones | |

The twin test now demands the same pardons of a room that is cut and one that is not, unless the cut has freed the event itself. That found two more faults, and then passed 120 rooms.
I had reasoned that an ordinary event needs links only between two gaps, but the way to a stale extremity needs them with one. And an extremity that an event cited directly passed for stale.

Reading the code found a way to abuse it. A muted user's server gave a false state, and then a parent that followed the muting but could not correct that state. The muting passed for stale, and the message was shown.
So the walk stops at an event whose state is still a peer's word, or is disputed.

In one run each on a loaded machine, the migration took 3 s for a room of 100,000 events with soft failures at its start, and closing a gap beside 5,000 soft failures took 0.2 s.

`tests/operations/test_old_gaps.py` opens a directory in which a running 0.5.0 had made nine such cases.

## Options that lost

- **Make a pardoned event an extremity,** so that a ban among them holds at once. I built this, and the twin test refused it. A cut can free the event first, so the state would depend on compaction. State events are never freed, and [now do count](bugs/pardoned-state-did-not-count.md).
- **Pardon an event unless a concurrent state event forbids it.** It needs no rows. But a fork can bring back an ancestor's ban, as when the moderator who lifted it was demoted meanwhile, and that soft failure is right.
- **Keep every event's links.** Every room that we joined has a gap for good, so all would pay.
- **Walk the graph from each failure to the old extremities.** Filling an old gap would hold the room for its whole history.

## What no server can do

**An event that a cut frees while it is soft-failed.** Until the gap closes, the missing parent may descend from our extremity or not. In the second case the soft failure is right, so the event cannot be shown yet.
To show it later takes its body. A banned user's server can send such events without end and never give the parent, so a bounded disk must drop some.

**A state event that is pardoned.** The specification keeps a soft-failed event out of the extremities, and lets it count once another event cites it. So this is the state of any server that follows the specification and got the events in our order.

**A parent that is written late, in room versions 1 and 2.** Senders choose IDs there, and may cite a parent without its hash, as Cairn then did. A parent that was written before a ban and one that was written after it can be the same, byte for byte. Hiding the second loses the first.
A second reader, a model, found that this holds only where no hash is cited. `test_where_senders_choose_ids_a_gap_from_before_a_ban_lets_in_only_its_parent` asserts the best behaviour there.
Synapse does cite hashes, which tell the two parents apart. Cairn [compares them](#cited-hashes).

**Links past the horizon.** Whether a late event is an ancestor of a shown one depends on every link between the two. The sender chooses how many there are, and how long the parent is withheld. So some links must go.
They go with the anchors, without which their IDs name nothing. What an earlier release freed is on no disk.

**A gap of 0.5.0 at which no server gives the state.** 0.5.0 stored the same rows whether or not the peer's state named the unverified event. Only a peer can tell the two apart.

## A second reading

A second reader, a model, let a silenced user's server make any graph of ten events, and give it in any order, with true or false states, between cuts (`tests/rooms/test_lifts_keep_users_silenced.py`).
The user was heard, or the room lost the muting, in 20 of 800 rooms, and about as often for a ban. The seeded comparisons had missed this: they never cut a room in which a peer had lied and a gap was open.

| Fault | Fix | Cost |
|---|---|---|
| **A ban left the room's state.** A late parent goes ahead of the cut if its compacted child was refused or stranded. Its false state was corrected, but not that child's, and the extremity with the ban went | A word on which a compacted event rests is never corrected (`Given.is_fixed`). The true parent counts as a fork | As for a false state behind the cut |
| During a long correction, a new descendant of the false state replaced the extremity with the ban, until the correction reached that descendant | The child lists those extremities only at the end (`Given.behind`) | None |
| An event that descended from all that we knew was judged by its own state, even a false one | Descent counts only through states that agree with their parents' (`gaps/disputes.py`) | None |
| A gap counted from an earlier moment by way of a disputed state, which made that moment's ban look stale | `Given.trusted_from` | None |
| A moment left out parked extremities, and took the present parked ones for them. A merge or a rejected event then removed the ban from the test | The event must also pass by all the present extremities | Beside over 64 forks, an event stays soft-failed if its sender has since left or been silenced |
| The upgrade believed the false states that 0.5.0 had been unable to correct. That let in muted users, outsiders, and users whom a demoted moderator had unbanned | It compares each event with its late parents first | It reads the records back to the anchor horizon, in rooms that have had a gap |

Afterwards, no room failed among 1,500 with parked extremities, 2,000 with long corrections, 1,500 that only the upgrade judged, and 1,000 of version 2.
The upgrade of the directory from 0.5.0 ended the same when it was interrupted 286 times, at ever later pauses.

The cost beside 64 forks is a choice, and is not proved to be needed. A row for each extremity that was ever parked would remove it. The soft failure that stands is the specification's.
One rule for all six lost: lift nothing that the present state forbids. It hides honest messages whose senders have left, and does not keep the ban in the state.

The proofs about freed events, links and the gaps of 0.5.0 hold. The first proof about state events did not: it said that a cut may free them, but their bodies are kept. The specification's rule has replaced it.
That shows the state to be right, and not that no server could apply the event sooner.

## Cited hashes

In room versions 1 and 2, a banned user's server could write a new message under the ID of a missing parent, and it was shown (`unchecked-parent-hash`).

While a gap is open, each event is compared with the hashes that its children cite, and with its parents (`gaps/cited_hashes.py`). The upgrade compares the uncompacted events.
A link is doubtful if its hash differs or cannot be compared, and one such link marks the room. In a marked room, and during the upgrade, a late event that the current state forbids needs a proof of age.
The proof is the first stored event that leads to it by no doubtful link. The event existed by then, so it must pass as if it had come across a gap at that moment. Its sender's own leave does not count.
To be shown ahead of its verdict, such a message needs a proof in any room of those versions: a chain of stored or waiting events, or the time since which that very body has waited.

| Option | Why it lost |
|---|---|
| Excuse only a parent that matches | A member in good standing can write the false parent, and cite the banned user's new message from it with a true hash. A false grandparent can also come before the parent that exposes it |
| The mark alone, which was built first | Any server could hide, for good, the honest history of every sender who was since banned. So could a stranded grandparent. A second reader, a model, found that this was not inherent |
| Doubt all that a false parent leads to | It could hide honest events by citing them |
| Spare whatever has a matching child | A member can cite the false parent after the ban, while the older child gives it the pardon |

The cost falls on those two versions only, and lasts until the anchor horizon: a row of hashes for each event whose links are kept (`write/kept_hashes.py`), and a number for each late event.
A hash that an earlier release freed with its child is on no disk. A parent that the same release stored does not mark the room, and in a marked room it has only its own age.

Two seeded tests use random graphs, orders and cuts. In one, events are forged under missing IDs after a ban, kick or muting, and none of that user's may be shown. In the other, every event must be shown once a chain from before the ban reaches it.
The second first compared a marked room with an unmarked twin, and 3 seeds differed. In the two that were traced, a cut had freed the event before its chain came, which is [the first limit above](#what-no-server-can-do). The false parent had only changed what the cut reached.
