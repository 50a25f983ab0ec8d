# Leaving most of a long fork out of its resolution

**Problem.** A server returns with 50,000 events, forked 100,000 membership changes ago in a room of 2 million. The
queue took 141 s against a limit of 60, and the owner reached 1.1 GB. The resolver held 179,000 events of 79,000
members, though the returning server had something to say about 100 of them. In room version 12, one change of power
levels also puts those members' whole pasts in conflict, which is about 800,000 events.

## Options

| Option | Outcome |
|---|---|
| Resolve once for a batch of late events | Reasoned. It leaves the first resolution, which was the cost in time and memory, and each soft-fail check needs the state before it |
| Store a stand-in for the late state, with those members moved forward | Reasoned. The resolver would not change. But if the others changed the power levels meanwhile, the stand-in's auth chain gains them, and the auth difference is wrong |
| Mark each event as harmless when it arrives | Reasoned. It takes a read of the member's previous event from the vault, on the hot path, and stored rooms have no marks |
| Skip only plain joins and leaves, as `lag.py` does | Reasoned. A tenth of the members were once banned, and with their pasts that is still 100,000 events |
| **Read the events once, keep only their *forms*, and judge each form against every setting that the replay can show it** | Built |

A form is an event's membership, the one before it, and what it cites under other keys. The room has a few dozen. The
argument that this is exact is at the head of `rooms/resolution/bystanders.py`. Whatever it does not cover wakes the member,
who is then resolved in full, so a surprise costs time and no answer.

## What the measurements corrected

One shard worker and one front on four shared cores, so compare within a row.

| Finding | Change | Result |
|---|---|---|
| The first version, with no change of power levels | | Drain 141 to 49 s |
| With five changes, the moderator's join enters the conflict, and a ban takes it to the head of the order. We woke everyone whom that moderator had ever banned: 9,000 members, 105,000 events | The order is told of those citations instead | With the next row, drain 149 to 70 s |
| Reading the pasts held the resolver, and live membership changes waited 60 s for it | The resolver finishes its update, says that it has no result, and serves others while the pasts are read | p99 in the room 59 s to 0.44 s |
| Rewriting a side line from the trunk looked up each key's old value, a scan of every sealed run: 0.5 to 1.9 s with the room locked | The difference already has those values | No such hold since |
| A ban from the fork replaces a value that it does not cite. The reader followed that member to the start of the room | It stops on passing the fork | p99 in the room 1,970 to 200 ms |
| After the first change of power levels, every newly contested member's past was read under the lock, for good | The subgraph's floor may rise again | Not measured alone |
| A live server that lags by one second of a fast drain counts as away, and fetched contested members' whole pasts for it | The fetch stops at the oldest conflicted setting | See below |
| The queue runs in the back lane. Once, with the room locked, it waited 0.45 s there for a block to be unpacked | It yields only between events | With the last row, on a faster machine: p99 in the room 1,309 to 93 ms |

We had expected the cost to be in resolving after each late event. With the bystanders out, that is a fifth of what
those events cost. Each second of the test has a burst of some 100 ms, though: our own event merges the forks, and the live
server, which has yet to hear of it, is then in conflict over that second's late changes. That burst is the room's p99.

## How it is checked

`tests/rooms/test_room_bystanders.py` plays forks with demotions, changed join rules, moderators who leave, skewed clocks and
stale citations. After each event the state must be that of a resolution from nothing. We then removed five of the safeguards in
turn. Two took over 350 rooms to show in any state, and one did not show in 800. So the test now also compares the replay itself, step
by step, with that of a resolver that has no bystanders, which catches the two within 25 rooms. The third has a case of its own.
It has passed 5,000 rooms in versions 2 to 12.

At full size, with five changes of power levels and no other traffic, we ran the queue with and without bystanders. The two states
of 201,930 entries were equal. It took 40 s and 0.28 GB, against 118 s and 1.47 GB.

## What is left

- A member with an invite or a knock among the events in question is not a bystander, since those cannot be judged without their
  bodies. A room that is joined by invitation gains little.
- A fork that closes the room, or demotes the moderator, wakes everyone whom that could affect. Closing a room of 100,000
  users, 100,000 changes late, took 157 s, which includes undoing the joins since.
- Two states that are both from long ago are still resolved by way of the current one. With a small fork after every hundred
  late events, 20,000 took 23 s.

**Many changes of settings.** Each form was checked against every pair of power levels and join rules in the conflict. With a hundred of each, one resolution made 2 million checks while it held the room. A form that needs over 64 checks for each of its members now has them woken instead.
