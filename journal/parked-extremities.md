# Extremities that nobody merges, and parents past the horizon

## Extremities

**Problem.** We merge forward extremities with an empty event, which in an announcement room no member of ours may send. Each event then
cost more than the last, each wrote the whole list, and every compacted answer carried it.

| Option | Outcome |
|---|---|
| Merge with a member's own join, sent again | Reasoned. It is always allowed, but is a state event that stays for ever. An outsider could grow the floor with it |
| Forget extremities that share a state with another | Reasoned. The state is the same now, but not once the one that was kept is replaced |
| Resolve any number of states incrementally | Reasoned. Each fork is held as its difference from the current state, so n forks take n² of memory |
| **Park the oldest, and fold their states when there are too many** | Built. The fold [was a bug](bugs/folded-extremities-change-state.md), and has given way to the first option |

A parked extremity is a row, and the head counts how many share each state. That is exact: twins that do and do not park agree after every
event of the generated rooms (`tests/rooms/test_room_extremities.py`).

No bound on *different* states can be exact, since the specification resolves them all. Past 32, the parked ones are taken to have the current
state, which is what a server has that sent one event citing them. The current state does not change at that moment, and the state at every
event stays exact. Later resolutions can differ from those of a server that neither merged nor folded, because resolution is not associative.
They agree again once real events cover the parked ones. For example, Ben's topic beats Ada's on another fork, both are folded, and a third fork demotes Ben.
The specification now gives Ada's topic. We give none until an event cites her fork, which a test checks. It takes over 64 extremities with over 32 states that no server merges.

| One run each, on a busy machine | 0.3.1 | Now |
|---|---|---|
| CPU for an event, with 100 / 300 / 600 extremities that each set another key | 0.7 / 4.2 / 10.9 ms | 0.6 / 0.9 / 1.0 ms |
| The compacted answer after 5,000 extremities | Over 50 kB | 3 kB |

The first design moved parked extremities back into the head when a member could speak again. That changed the set of states without resolving
it, and could have left a folded state current for good. Our events now cite parked ones where they are.

## Parents past the horizon

Each such message is [now judged alone](bugs/expired-messages-return.md).

**Problem.** A late event's parents are fetched until a known one is reached. Past the anchor horizon the old messages are unknown again, so they were
shown a second time, and one that had been redacted was shown whole.

Nothing that we keep can tell an expired message from one that we never had.

| Option | Why not |
|---|---|
| Treat everything that old as history | The late event itself would be acknowledged and never shown |
| Cross the gap on the peer's word | Backfill would then bring the same messages back, and the state would rest on trust |
| **Treat as history what we fetched, if it is old enough and all its known parents are behind the horizon** | Built |

Such a message gets an anchor and a state but no body. The price is that a message which we really had missed, and which is older than
the horizon, counts as compacted.

**An expired message that is sent again.** Any server could push one, whoever had written it, and so undo a redaction. An honest late
message comes from its sender's server, so an old one from any other is now judged and not stored. From that server itself the two cannot be told apart:

| Evidence | Why it does not decide |
|---|---|
| Depth, timestamp, parents, state | A late sibling of the expired message has the same |
| A checkpoint's extremities | They name a message or two for each cut. The rest are behind them by a chain of hashes, of which we have dropped the links, and which the peer may withhold |
| A filter of expired IDs | It is the anchors again, only smaller: it grows for ever, and its false matches hide honest messages |
| The newest expired timestamp of each server | It hides all that follows a clock's being set back |
| The greatest expired depth of each server | It hides a late fork |

The last two together do decide (`rooms/gaps/last_heard.py`). A server sends in order, so a message that is neither newer nor deeper than its last compacted one
has been here, or was overtaken by messages that have gone. It counts as compacted. We first left this case open, having tried each half alone.

The two figures are taken at each cut, which reads every record and one body for each server: 1.7 us a message, beside 47 to take it in (40,000 messages
of 500 members on 20 servers, cold cache). Paging through the records as through any table took 27 us. Keeping the figures on the write path was not built: it costs a row
for each event, or loses them in a failover.

A server all of whose messages were cut by 0.3.1 has no figures, and could at first replay them. Now the date of the room's last such cut stands in. The price is
a message that we never had, is dated before that cut, and comes after the horizon has passed its parents: it counts as compacted.

**Redacting an expired message.** Its sender is no longer known, nor for one that 0.3.1 compacted, and other servers would obey any member of ours.
So we ask up to five of them for their copy, which has our signature. Where nobody has one, only a moderator can redact it, and the 403 says so.
An ID is a hash and does not give away its sender. Taking the member's word would let anyone erase anyone's messages from devices, and keeping each sender is keeping the anchors.
