# Beside a gap: prove, ask, or follow the specification

**The problem.** An [overtaken extremity](overtaken-extremities.md) counts in no state. Up to 0.7.0 that rested on guesses: an hour of skew for names and topics, a list of types that keep people out, "deeper and later", and giving way where a ban would otherwise be lost. Each guess took some true fork for an ancestor, and dropped its state. The same guess about our own last event forked our line.

**The choice.** An extremity is set aside only if each value that it would lose is cited by its successor, loses a resolution to that, or is confirmed as replaced by a server that could set it. The end of our own line also needs the peer's word that it has gone on from there. Anything else counts, as the specification says.

| Option | Outcome |
|---|---|
| Only the specification's algorithm | 70 of 100 random rooms with no fork get a wrong state, and one withheld message loses a ban |
| The guesses of 0.7.0 | With skewed clocks and no answers, 5 of 100 rooms go wrong. 4 of 960 others lose a true fork's state |
| **Prove or ask** | With answers none goes wrong. With none, 9 of 100 did in a trial, each as on Synapse |
| Never cite a doubtful extremity | Our state would differ from the room's for as long as the gap is open, and our line could fork |
| Hold the room until someone answers | One dead server would stop it for good |

**The questions.** There is no bound on their number, on the servers asked, or on when an answer may come. A request has the federation client's usual timeout. After that the gap is crossed, a row remembers it, and the question is repeated with growing pauses, also after a restart. A late yes mends the state, unless an event has cited the extremity by then.

For our own line the peer must hold that event, and must not list it among the parents of a join's template. Nor may those parents lead to it by any way but the gap, since a later merge is not behind what we have. An event of ours that the peer's state forbids may be soft-failed there, so it always counts. If that peer could set a doubted value, the same answer confirms it, with no state to fetch.

A peer that has dropped the history of that time cannot show that it held the event. So it counts as having held it if it was in the room, has acknowledged every event of ours, and either says that the event may have expired or has nothing as old in its timeline. A peer that lost the event in a restore still has older ones.

**Wrong guesses.**

- The trial kept "deeper and later". But resolution applies the more powerful sender's join rule first, so a moderator's earlier one beats an admin's later one. 2 of the ordinary test's 100 rooms now need an answer for that.
- The trial cited our last event only if the peer named it as an extremity. That left the silent peer to a proof. Citing unless the peer says yes keeps our events in one line, and is what Synapse does.
- Reviewing at each merge was not enough, as the heir's own state still continued the extremity's after it had lost that merge. What replaced each value must now also stand in the state that the other extremities give.
- A cut forgot every overtaken extremity behind it, so a true fork never counted again. It now stays until the anchor horizon is due to pass it.
- A plain 404 was taken for a no. But a Synapse that has purged its history says that of every old event, so Cairn voided the gap's bans where 0.7.0 had kept them. "May have expired" was taken for a yes, or for a no if the event was ours. Both ignored what we had delivered. Asking for confirmed delivery lost, as confirmation trails by many seconds, so a busy room never has it when an outage begins.
- Only the newest 64 were watched, and the rest forgotten. From level 8 those go to rows (`rooms/write/watching.py`). Keeping all in the head lost, as every event writes that.

**The cost.** A gap that closes reviews every overtaken extremity, and so does a merge that drops what replaced one of their values. A crossing makes two small requests more, and reads the peer's events that are newer than the one crossed. A silent peer can now get a reset signed that 0.7.0 would have avoided by luck. Repeated questions and the question about our line need level 8.

## What no server can do

Take two rooms in which we hold the same events, and get the same state across a gap. In one, the withheld events descend from our extremity. In the other they do not. Only a server that has those events can tell which it is. If none says, any state that we show is wrong in one room. Citing the extremity signs a reset in the first, and leaving it out forks our line in the second.

Cairn then does what the specification says. `tests/federation/test_forks_beside_synapse.py` gives stock Synapse the same input, and gets the same outcome. A peer that says yes falsely can do as much harm by a false state.
