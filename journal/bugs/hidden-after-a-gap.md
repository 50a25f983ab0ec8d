# An event stayed hidden after its gap had closed

**Found by** the seeded comparison with Synapse's code, once it [covered room versions 1 and 2](a-link-that-waits-in-the-inbox.md#cycles-in-room-versions-1-and-2). It was listed for those versions only, which was a wrong guess: the first two causes hold in later ones too.

| Cause | Seen in | Fix |
|---|---|---|
| If the state had put the sender out, only a later way back in excused the event. But another member's merge can drop a leave or a ban | Version 1, seed 8 | Once no gap is left behind the event, it is tested as if its ancestors had come first |
| The second test resolved the event's own state with the extremities. On an old fork, that can forbid what the true extremities allow | Version 11, seed 5013 | The same |
| A state event that a peer's state had brought early did not pass its age on to its parents, and stopped its descendants from doing so | Version 2, seed 7 | It does when it is judged, and within a page of scrollback |
| The check for backdating tested an event by the very state that a stale extremity had spoiled | By reading | An event that was known at a moment needs no other proof of age to be tested by that moment |

**As if in order.** `gaps/late_extremities.py` finds the event's nearest accepted ancestors that lie behind no extremity of that moment, nor behind each other. They replace the extremities that they descend from, and the specification's test follows. The event's own state is no part of it.
Three things keep a banned user out. A refused merge is no extremity. Nothing is decided this way while a late ancestor's state is a peer's word or is disputed. And an ancestor whose sender is now out counts only if the room's extremities lead to it: scrollback can accept such an event, which a push would not.

| Option that lost | Why |
|---|---|
| Believe the event's own state once the gap has closed | The banned user writes the merge that drops the ban, and hides it in the gap. In order, both events are soft-failed. A test shows that |
| Take the accepted parents as extremities | One may be an ancestor of an extremity, and its older state drops the ban. A test shows that too |
| Lift if the present state has the sender in | The sender may have left again |
| A walk for each failure | A banned user's server chooses how many there are. One walk carries a bit for each |

**Cost.** A closing gap walks once from the moments' extremities back to the undecided events' ancestors, never past the cut, and again after each pass that shows an event. Each such event costs one more resolution.

**Another find.** A message whose last missing auth event had come as an outlier was shown ahead of its verdict, and the room noted nothing to wait for. The verdict then depended on the inbox's copy. It is now due at once.

**How it was checked.** A sweep used a stricter audit than the test's, with no excuse for state on another fork. It took what had been accepted when the event was refused, less its descendants, added its accepted ancestors, and asked Synapse's code whether those extremities forbid it.
An event that was tested at two moments had to be forbidden at one. It passed in over 1,200 new rooms of versions 1, 2, 6, 11 and 12, with and without forks, and withheld or shuffled. All ran in one process.

**Tests.** `tests/rooms/test_precautions_end_with_the_gap.py`, and those seeds in `tests/federation/test_timelines_end_as_the_whole_graph.py`.

**A second reader, a model, asked whether the last two guards are bugs.** An ancestor that no extremity leads to is concurrent with the ban, so the ban may come first in a causal order. The specification then soft-fails both events, as the guard does.
A false state is corrected when its gap closes, unless the anchor horizon has passed it, which is a [limit](../../docs/limits.md#2-state-never-changes) already. Both are by reading.

**A third reader, a model, looked for a gain to a banned user.** In 1,200 small random graphs, events came shuffled, by push or scrollback, with true or false states. Where no resolution could drop the ban or kick, nothing was gained.
In ten graphs the new code showed a message that none of 25 causal orders showed. In all ten, another member's accepted event had dropped the ban from the current state, so the sender could have said the same again.
In one more graph, in the old code too, a false state had dropped the ban, as the manual's limits allow. The parent closed two gaps, and between their corrections a soft-failed message was shown, though its true state has the ban. Sent a moment earlier than that parent, it would have been shown anyway. That case is now a test, in `tests/rooms/test_late_pardons.py`, and [nothing is pardoned between such corrections](../cuts-keep-the-graph.md#no-bound-changes-the-outcome).

**The passes were quadratic.** In a chain of invites and joins, each needs the one before, so each pass showed one event. A refused event now gets a walk of its own, until such a walk is in vain.
One run each: 200 and 400 events took 3.2 and 12.4 s of CPU before, and 400 and 800 take 6.1 and 7.8 s now. Most of that is resolution, which starts afresh for each event until a conflict has 200 keys.

**A gap that closes in many steps** cost the steps times the soft failures, until [a later fix](gaps-retest-soft-failures.md). A hundred steps beside 1,000 took 1.6 to 4.9 s in three shapes, against 0.8 to 3.9 s before this fix.
