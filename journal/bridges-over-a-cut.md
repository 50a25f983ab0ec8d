# Bridges over a cut

**The problem.** A bounded disk must at last drop an absent server's [path](paths-through-a-cut.md). A Synapse that returns then keeps its old extremity, resolves it with the newest state, and signs the result: bans and joins are void on every server. Its source shows that an extremity goes only when a stored event cites it, or when resolution changes nothing and the extremity is not its own.

**The choice.** We cite it ourselves (`federation/send/shard/bridges.py`). Synapse names its extremities in `/get_missing_events`, and takes no pushed event across a gap without asking that. At the last break, we plan a chain of dummy events, resolve every step, and make it only if the room's state stays the same.

| Question | Answer | Why not otherwise |
|---|---|---|
| What if the extremity is harmless now? | It is cited all the same, by an event on our own line | A later ban and demotion would make it harmful |
| How are the steps chosen? | By bisection over the state events, each as long as gives exactly that event's state | One for each state event could be thousands |
| How far do they go? | No further than needed | A state from ahead of the replay makes Synapse soft-fail those who have left since |
| How are they stored? | As soft-failed, until an ordinary event cites the last | Pushed steps, or a crash among them, would leave other servers an old extremity |
| At each break? | Only at the last | Every owed message of ours can be one |
| A server that asks falsely? | It gets one bridge for each cut | It could make us sign without end |

**Options that lost.**

- **Redacted copies.** They only move the bound, and Synapse shows them empty for good.
- **A false answer to `/state_ids`** for a dummy event on the old extremity. Every server that has that extremity would work out another state.
- **Sending that server nothing.** Its next event is then a true fork from the old state, which resets the room just the same.

**The cost.** Steps that begin at an old extremity do not descend from our last event, so our events are then not one line. No event that does descend from it can cite that extremity without being the reset. Steps are empty and never shown, so we chose them over lost bans. Other servers must [not take the lower steps](bugs/bridge-reset-a-bystander.md).

**A wrong guess.** I expected the bridge alone to pass the twin stories. In two of four, a join of ours had lost its parents with the share, and blocked the room for its twelve tries. Such an event now steps aside after two.

## The remaining cases

0.7.0 made no bridge in five cases. The rule of 0.8.0 is that a returning server never gets less than from a Synapse in our place.

| Case | Choice | What lost |
|---|---|---|
| An absence of up to ten events, with a full share | Skeletons of the newest 32 messages, so it needs no bridge. The sender's server is asked for the text | A skeleton of every message packs to 102–119 bytes, against 110–132 for a whole one |
| No right to send dummy events | Another empty type, or else a repeated join, dated just after the one that it repeats | Dated now, it would win over that member's later name or departure |
| An extremity past the horizon | It is fetched from that server and anchored like any expired message. The climb starts at the newest event of its state | Sparing anchors around the first missed event: in a room where we are silent, the extremity can be anywhere |
| A second Synapse | Ten spans on top that change nothing | Nothing else bounds what it fetches from the first |
| A third server's message after the bridge | We ask for the server's extremities, by a join's template, after each replay often for two hours after a bridge, and then hourly while it is in the room | Citing each such message in advance takes its ID, and so the whole path. Stopping after two hours missed a third server that was itself down. Looking when one returns misses those that we owed nothing |
| A back-dated state event | The spans go on without it. The server takes them, but we do not cite them | Citing them would have us sign the change. No bridge at all loses the bans too |

**The cost.** A bridge has eleven spans or more, so Synapse takes it in two pulls or more. Made of joins, it adds as many state events for good. Each replay of a room ends in one more request, and a bridge in up to 64. A server that has had one is then asked 24 times a day for that room, however many it has had. Each pull makes one more call to the shard.

**Bounds.** The bound of 256 spans is gone, as it chose a state. Spans count as the room's growth instead. Any joined server can ask for a bridge after each cut, so a frozen room keeps that bound, and repeats no join.

**A trap in the trial.** It counted a skeleton as a path that is whole. But skeletons are listed only where they reach the asker's extremity, so an absence of 11 to 32 messages would have had neither a path nor a bridge.

## What no server can do without the path

A Synapse drops an extremity E only for a stored event that cites it. So before it speaks, it needs a chain of events from E to the present. That is the true path, or a chain of new events, each of which has the resolved state of its parents. A bounded disk cannot hold every path, as each event has 96 bytes of hash and signature that do not compress. That leaves:

- **None of our members could send any event at E.** We can sign no event that cites it.
- **A state event loses to the value that it replaced, which E has.** Any new event that descends from both resolves to the old value. Only the true path, or setting it again in someone's name, gives the new one.
- **The server speaks while it holds an old extremity that a third server gave it.** We are no party to either step. To forestall it we would have to give it a child of every message that a third server might deliver, which is the path.

Each takes an absence of over ten events, after which a stock Synapse in our place loses the ban with no cut at all: `test_a_stock_synapse_in_our_place_loses_the_ban`.
