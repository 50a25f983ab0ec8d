# State on a peer's word

0.5.0 listed six issues in which a room's state was guessed, or rested on what a peer said. Each clause is now fixed, or is a [stated limit](../docs/limits.md).

## Fixed

| Clause | Fix | Cost |
|---|---|---|
| `gap-resolved-twice`: the parent's body is gone, but not its state | The state at the parent is asked for too. If resolving it with our parents gives the state at the merge, that is taken as it is. This gives a liar nothing new, since a server that has the body is believed about that state anyway | A request for each missing parent, only where a second resolution would change something |
| The same: the administrator's server takes over 10 s | The room goes on after 2 s. The merge is listed, those servers are asked until one answers, and the answer corrects the room as an arriving parent would (`federation/fetch/shard/merges.py`). Two durations and the list of hung servers are gone | A row for each such merge until the cut |
| `false-state-in-gap`: past 100,000 events | They are judged again a thousand at a time, while the room goes on (`rooms/gaps/long_corrections.py`) | What the false state refused is shown, but becomes no extremity. In one run on a loaded machine, 110,000 events took 19 s, and the slowest write meanwhile 0.5 s |
| `folded-forks` | Folding is gone. Once a merge has failed and there are 512 states, an event that could add one is soft-failed | Valid events are hidden in such a room. A soft-failed state event still counts once an accepted event descends from it |
| `late-verified-state`: a wide or long fork | The walk has no bounds now, and its result is kept for all restored events at once | The first read at an event walks all fetched history down to the restored one |
| The same: a fork with a gap | Each edge of a gap keeps the links of the event that was passed over, or what the peer's state there had to do without (`rooms/past/edges.py`) | A row for each edge, and ten bytes for each left-out event in each distinct list. Gaps from before format 6 have no row, and go by depth until they close or [a peer is asked again](late-verdicts.md) |

## Wrong guesses, and options that lost

- **Soft-fail whatever adds a 513th state.** A burst of joins on one parent would be refused in a healthy room, before the next second's merge. So the limit applies only after a merge has failed.
- **Refuse only new forks.** Forks of messages share a state, so thousands can be made first and given state later. At the limit, a state event must end some other state, or follow our own last event.
- **Hold the room for a correction of any length.** It is the simplest, but one lie would stop a large room for minutes.
- **Store each restored event's descendants.** A dead server can have thousands of events, and scrollback keeps adding descendants.

## What no server can do

**A withheld parent.** Its ID is a hash, and tells nothing of its own ancestors. For a state that drops a departed moderator's ban there is an honest history that gives it:
the moderator was kicked on another fork and came back (`test_an_honest_fork_gives_that_very_state`). So the honest room and the lie look the same, and a rule that keeps the ban is wrong in the first.
At a merge it is the same from the other side: a state that lacks what our own parent holds is either a true resolution with the withheld fork, or a lie. Only more evidence decides, and Cairn goes on asking for it.
Refusing to go on is no way out, since other servers build on the event, and the room would stop here for good.

**Behind a cut.** Judging an event again takes its body and its parents' IDs, which the cut has freed. Keeping them until every gap closes would let one withheld parent stop compaction. The checkpoint over that state is signed, too.

**Forks.** Each different state must be held and resolved, and a room's administrator can make them without end while forbidding us to merge. Some must be refused, or the state made up.

**An expired ID.** Other servers choose their events' IDs, which are as good as random. Telling those that we once had from others takes some bits for each, for ever. A bounded disk cannot hold that for unbounded history.

**What 0.4.0 let in.** Our own signed events cite those events, and other servers have resolved with them. Removing one here would give a state that no other server has. Only a new event changes the state everywhere.
Messages that it moved behind a cut no longer have a place, and later cuts free their bodies.

The best behaviour is asserted in `tests/rooms/test_state_on_a_peers_word.py`, `test_room_extremities.py`, `test_signed_reset_outlives_the_upgrade.py` and `tests/federation/test_past_the_horizon.py`.

## A second reading

A second reader, a model, checked these proofs.

| Proof | Outcome |
|---|---|
| A withheld parent; an expired ID | They hold |
| Behind a cut | It holds only if the cut comes first. A cut could also overtake a running correction, and now stops short of it. Compaction of that room waits meanwhile: 105,000 events took 15 s on a running server that was killed in the middle |
| Forks | It holds where nothing can merge them. But a room counted as such before the repeated join had been tried, so a running server lost 246 of 1,500 joins on one parent in a room where members may not speak. The limit now starts only when over 256 states outlast a merge |
| What 0.4.0 let in | It holds for state that we signed over, and for erased text. It does not cover messages that 0.5.0 showed or hid at a gap, whose bodies we hold: the upgrade now [judges those again](late-verdicts.md) |
