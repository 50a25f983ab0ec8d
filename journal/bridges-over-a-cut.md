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

**The cost.** Steps that begin at an old extremity do not descend from our last event, so our events are then not one line (`own-event-left-beside-a-gap`). No event that does descend from it can cite that extremity without being the reset. Steps are empty and never shown, so we chose them over lost bans. Other servers must [not take the lower steps](bugs/bridge-reset-a-bystander.md).

**A wrong guess.** I expected the bridge alone to pass the twin stories. In two of four, a join of ours had lost its parents with the share, and blocked the room for its twelve tries. Such an event now steps aside after two.

**What is left** is `full-share-resets-synapse`. There is no bridge if none of our members may send a dummy event, if the extremity is past the anchor horizon, which is at least 90 days by default, or if no step is short enough, as when a topic is dated before the one that it replaces.
