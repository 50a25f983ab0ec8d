# State history: one indexed trunk, and side lines

**Problem.** A late event needs the exact state at its parent, however old. A room has up to 2 million
versions, a membership event may cost about 230 B before parity, and nothing may copy or load a whole state.

| Option | Lookup | Bytes for one change | Outcome |
|---|---|---|---|
| Snapshots with chains of deltas, as Synapse does | The chain's length | A whole state every so often | Reasoned: the snapshots alone break the budget |
| A persistent B-tree or hash trie | Logarithmic | A path of nodes, kilobytes | Reasoned: ten times the budget, and random reads in the vault |
| Versioned rows on every branch | One scan for each branch in the ancestry | One row | Reasoned: in a busy room nearly every state is on some branch |
| **Versioned rows for the current state only** | One read, or one scan for a superseded value | One row, and a pair of event numbers | Built |

The succession of current states is a line, whatever the graph does. So it is the one thing indexed by
key. Every other state is a few changes away from some point on it, and those are indexed in memory when
read. A resolved state is written as changes from whichever is closer, the trunk or one of its forks, which
keeps side lines from drifting away in a room that is never quiet.

A change of more than 128 keys moves the trunk in slices. The head names the target first, and the room
cannot be opened until it arrives, so a crash leaves work to finish and never a state that was not resolved.

## A wrong guess: that an event's auth events are cheap to read

The first version looked each cited event up by anchor, then read its record and its body. That is three
cache hits in a small room. In a large one the sender's member event is old, so it is sealed, and reading it
unpacks a block of 256 events. The benchmark had used 83 s of CPU without finishing its first 200,000
membership events when we stopped it.

Authorisation reads only the key and membership of a cited member event. So the current state's row now holds
the event's ID and membership, and an event that cites the current state touches no anchor, record or body.
The first 200,000 then took 49 s, though that leaves out making the events and the 83 s does not. The price is 44 B for each current entry. The last commit with the old reads is 66a8935.

## Order in the timeline

Sorting by depth was rejected by reasoning: senders choose it, and nobody checks it against the parents.
Arrival order with dense cursors needs no trust. One case has no perfect answer. If C arrives across a gap,
then P arrives looking unrelated, then X turns out to be P's child and C's parent, stable cursors and causal
order cannot both hold. We move P, because a wrong order would stay wrong for every later reader.
