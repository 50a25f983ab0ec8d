# Whole states, from pages that askers share

After a gap, many servers ask for `/state_ids` at once, each at its own event. In a room of 24,000 member events one
asker took 0.2 s, but twelve together took 13 s.

The shard kept *views*: for each state asked about, how its auth chain's reference counts differ from the current state's. Making one
cost the distance between the two states, and a room kept four. Twelve askers evicted one another's, so each page of 512 events made
a view again. Every page also took the room's lock, and was of use to no asker at another event.

| Option | Verdict |
|---|---|
| Keep more views | Not built. Memory grows with askers times distance, and an early event of a large room still costs the whole room |
| Let the shard walk each asker's chain | Not built. It is proportional to the answer, but nothing is shared, and it runs on the room's one core |
| **Give fronts pages that never change** | Chosen |

There are three kinds of page: the net change over 1,024 state versions, the citations of 1,024 state events, and their IDs. A front adds
up the changes to get the state, and sweeps the citations once from the top to get the chain, with a byte for each event. A replaced
member event nearly always stays in the chain, so both passes cost about what the answer holds. Only the last stretch to an asker's own state is read for it alone.

| Seconds, by the room's member events | Before | After |
|---|---|---|
| 24,000: twelve at once | 12.9 | 0.2 |
| 240,000: the first asker, at the newest event | 15.8 | 14.4 |
| 240,000: the next, at the 2,000th event | 24.8 | 0.04 |
| 240,000: the next two, in the last quarter | 31.5, 25.3 | 0.6, 0.5 |
| 240,000: twelve at once | Stopped after 5 minutes | 2.0 |

Each is one run on one node of a busy shared machine, just after a compaction. The first asker still pays about 60 µs an event, presumably
to unpack bodies for their IDs.

The first version was slower for that asker (24.9 s), and took 44.6 s for twelve. Its pages were Python lists and outgrew the cache, so IDs were
unpacked once for each of the two lists. Packing them gave 15.7 s and 15.5 s. Each front was still reading every page for itself, and keeping
them on the shard as well gave the rest. Past 262,000 state events no cache holds the IDs, so the state's come from the index of current state.

The views are gone, and with them a step in every change of state.
