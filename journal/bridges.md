# A bridge's queue holds whole events, on one shard

Moving in from Synapse stopped every bridge, and a stranger could then register a name in its namespace.
A bridge needs each event once and in order, though events are committed on many shards, any front may die, and history is cut.

## Where events wait

| Option | Why it lost, or what it costs |
|---|---|
| A front syncs for the bridge, as for a pusher | Nothing is stored, but a cut takes what a dead bridge has not read, or the bridge holds the cut up. A sync also skips events in a `limited` timeline |
| A queue on each room's shard, merged by the sender | No second commit, but a transaction would span shards, and two rooms would have no order |
| **Rooms post to the bridge's shard** | Chosen. A send in a bridged room waits for a second commit, and for that shard's failover. In return the bridge sees the order in which sends were acknowledged |

These were compared by reasoning. Only the last was built.

A transaction is the first so many rows, committed with its ID before a front gets it. IDs count microseconds from the last restore, since a busy bridge can take more than one transaction a millisecond.

`Duties` was the plan for choosing the sender. It cancels a request when the duty moves, and the next front then repeats it while the bridge is still handling it. mautrix notes an ID only afterwards, so it would handle both.
Now the queue's head names the sender, and another front waits until that one stops, dies or times out. A front of the same name in another cluster would have held the queue for a minute after a move, so each new front first says that it is not sending.

## The budget

A share is set aside whether or not it is used, so a share for bridges would cost every server history, or need a restart before the first bridge. Using the `outbound` class would let a dead bridge write off absent servers.
So the class has no share. Each queue bounds itself at its part of 2%, and history's room leaves the class out. If every other class were full too, data would reach 92% of the space, and sends stop at 93%.

A full queue drops its oldest. Refusing sends would let a dead bridge silence its rooms, and dropping the newest would relay stale talk and lose the present.

Puppets are found by namespace, and marked when a bridge registers them or is removed. Without the mark, removing a bridge with 5,000 puppets would turn them into 5,000 members, and cut everyone else's history.

## Keys

A bridge that takes to-device messages from transactions never empties its inbox, and senders pay for that inbox. So those messages skip it.
The first rule went by `org.matrix.msc3202` alone. But a registration can have that flag while its bridge syncs, which works on Synapse, and such a bridge would have lost every room key. A puppet that has ever synced now keeps its inbox.

## With no bridge

Each event costs three look-ups of an empty list. Each front follows one topic, and the governor makes one more call to each shard when it weighs rooms.
