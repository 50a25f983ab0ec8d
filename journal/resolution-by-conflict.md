# Resolving state without reading the room

The usual resolver takes each fork's whole state. With two million members, even comparing those maps is too slow to do for each fork. This was reasoned about, not built.

## The interface

The resolver gets the conflicted keys, a callback for any other key, and the auth difference, and returns only what it decided. One case is easy to miss: an event in the auth difference can fill a key that no fork has. Returning only the conflicted keys gives wrong state, and the comparison with Synapse catches it.

A fork that differs by 100,000 joins resolves in 1.5 to 2.1 s on a shared AMD EPYC virtual machine, with events already in memory. That is too long for an event loop, so every loop calls `tick`, and ordering uses a heap because one call to `sort` cannot be paused.

## The mainline

The specification numbers the whole history of power levels from its start. Only the order matters, so we number from the resolved end instead, and step back along the mainline and an event's own branch in turn until they meet.

| Room with 10,000 changes of power levels | Time |
|---|---|
| **Resolving a recent conflict, walking only as far as needed** | 45 µs |
| Walking the whole mainline, and nothing else | 11,200 µs |

Both had every event in memory. In a compacted room the long walk would also read sealed history.

## How we know it is right

Synapse's code judges seeded random rooms, and Cairn must agree on every verdict and every state. 24,000 rooms, 2,000 of each version and about 48 events each, showed no difference.

It agreed on the first run, which could have meant a weak generator. So we broke the auth rules and the resolvers in 22 ways, one at a time, and ran 240 rooms of one version against each. Twenty were caught. The other two now have tests of their own:

- Unbanning by someone who may kick but not ban: the generator rarely separates those levels.
- A rejected event in the conflicted set: no accepted event cites one, so only state supplied by a peer can put it there.

Fuzzing content found what random graphs did not. Synapse keeps out power levels that have no state key, and before version 10 it accepts an empty list where a table belongs. Our first version had the first wrong, and reading Synapse's code after a second fuzz failure showed the other. Both now match.

The comparison has one blind spot. Synapse computes auth differences in its database, so the oracle and Cairn's side of this test share one brute-force version.
