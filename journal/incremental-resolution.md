# Resolving a long fork one event at a time

**Problem.** A server returns after four days with 50,000 events, into a room with 100,000 membership changes
since the fork. Each of its state events changes an extremity, and the next event's soft-fail check needs
the new resolution. Five thousand full resolutions of that conflict would take hours. Resolving once
per transaction would be a thousand, and would make verdicts depend on how events were batched.

All times are CPU time from `tests/rooms/room_benchmark.py`, on a 32-core machine that other work kept at
a load of 30 to 170. Compare them with each other only.

## The auth difference

| Option | Outcome |
|---|---|
| Walk both auth chains | Reasoned: 2 million events for each resolution |
| A chain cover, as Synapse has | Reasoned: it answers "does A reach B", but what the *unconflicted* state reaches still takes a pass over that state |
| **Reference counts** | Built. An event's count is 1 for being in the state, plus 1 for each counted event that cites it |

Counts are stored for the current state only, and the usual count, 1, has no row. Any other state's counts are
found by applying its difference, and an event is in the auth difference when it is zero in some forks only.
The same counts stream a whole auth chain to a joining server in bounded memory.

Version 2.1's conflicted subgraph would walk each conflicted member's whole history. An old member event can
only descend from a conflicted one along its own key, or through a key that other keys cite. Noting which
keys those are stops the walk at once for ordinary members.

## The order

Power events are sorted topologically, least ready event first, which looks as if one insertion could move
everything. It has a closed form (see `rooms/resolution/ranking.py`), so each event has a rank that depends only on its
ancestors. Verdicts are then redone only for the readers of a key, between a changed write and the next one.

## What the measurements corrected

| Finding | Change | Result |
|---|---|---|
| We kept three resolvers a room and priced each for every question. With racing senders, the pricing and the repeated answers cost more than small resolutions do | Price only large resolvers. Remember what each recent set of extremities resolved to, since that is what others cite next | 454 to 229 µs an event, in `forks`. Before: 4b3693a |
| Ranks held the mainline meeting point. In version 2.1 the first conflicted power levels move it for every event | Ranks hold its tier among those in use | No gain that we could measure: `late` took 50 s before and 54 s after, at a higher load |
| The order needs each event's timestamp and ID, and so its packed body | The auth graph holds timestamps, and IDs are read only to break ties | Not measured alone |

## How it is checked

The twin test compares every state with Synapse's own resolver, in all twelve room versions. It fails when
a late event is given the checkpoint's state, and when stale verdicts are reused. The benchmark ends by
comparing the long fork with one resolution done in full.

## What is left

The first late event built the resolver for the whole conflict, which took tens of seconds at this size.
See [compaction at scale](compaction-at-scale.md), and then [bystanders](bystanders.md).
