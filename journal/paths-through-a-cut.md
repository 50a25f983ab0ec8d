# Paths through a cut

**The problem.** A server that cannot walk back from a new event to its own extremity keeps both as extremities. State resolution applies the newer power levels and join rules first, which voids what they would have forbidden. [A tester showed](bugs/cut-broke-an-absent-servers-path.md) that our cut did this to an unmodified Synapse, which then signs the result. So a rule on our receiving side cannot be enough.

**The choice.** A cut copies every message between the last event of ours that an absent server took and the cut, with their parents (`rooms/outbox/paths.py`).

| Question | Answer | Why not otherwise |
|---|---|---|
| Where does a path start? | After our last event that the server took | A trial that started at the first owed event still reset the room |
| Whole bodies? | Yes, and refused events too | Synapse shows a redacted copy empty for good. A refused event can be the only link |
| Who is away, if we sent nothing? | The cut sends all the newest extremity that they may all see (a tester caught the first version sending a hidden one), once until a cut has passed that too | Keeping every silent room's messages for 30 days would fill the share and outlast a retention rule. A dummy event needs a member who may send it, and adds to every server's room |
| Who is served copies? | A server with a debt, or one whose `/get_missing_events` names an extremity behind the cut | One that was never written off has no debt. Serving all would make the compacted answer depend on who else is away |
| When do they go? | An hour after nobody lacks the next event of ours | A server acknowledges first and asks later |
| A full share? | Paths go before our own events, oldest first | Ours may exist nowhere else |
| Dead servers? | One whose path is broken causes no more copying | Large rooms always have some, and each cut would rewrite half of the share |

**The cost.** While a server is away, a cut rewrites others' messages once, up to half of `shares.outbound`. A silent room sends one repeated event to each of its servers for each stretch of history that it keeps. Each cut of a shared room reads the senders of what it drops once more.

**A wrong guess.** At first a silent room copied all that it cut, and only then learned that nobody was away. The density scenario measured 1,028 bytes for each compacted event, against a limit of 40. A cut of over 1,000 such events now waits up to 8 s for the mark's delivery first.

**What is left.** A path that outgrows the share or 30 days is dropped. A [bridge](bridges-over-a-cut.md) then takes its place.
