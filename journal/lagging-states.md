# Forks that only lag

**Problem.** In a busy room every sender is a few dozen events behind, so nearly every event arrives on a fork.
With all of `bulk` in one room at 2,000 events/s, the server took 989 a second and fell 15 s behind. Resolvers
were 36% of the owner's time. Worse, a slow answer lengthens the forks, which makes the next answer slower.

These figures come from one run each of
`python -m sim run bulk --rooms 1 --scale 0.005 --rate 2000 --seconds 14`, with one shard worker, on a 32-core
machine that other work kept at a load of 80 to 110. A profiler was sampling. Compare them with each other only.

| Option | Outcome |
|---|---|
| The incremental resolver for every fork | Measured: 989/s, and 0.90 ms of the owner's CPU an event. It runs alone at `first-version` |
| Resolve once for each transaction | Reasoned: a verdict would depend on how events were batched |
| Tune the resolver | Reasoned: its profile was flat, and its cost would still follow the forks' length |
| **Skip it where the answer can be proved** | Measured: 1,989/s, all that was offered, and 0.34 ms an event. The shortcut is about 4% of that |

## The idea

What a lagging sender has missed is mostly other people's joins and leaves. If each of those cites the room's
present settings and the event that it replaces, is younger than that event, and is under a key that no other key
cites, then resolution can only pick the newest of each key. The argument heads `rooms/resolution/lag.py`. Such a
state is a trunk version plus a set of later ones, the set is an integer, and resolving is a bitwise or.

Anything else goes to the resolver: a kick, an invite, new power levels, a clock that ran backwards, a moderator's
new name. States that the resolver makes are recognised again once every sender has seen the odd event. So a room
with a ban every second, and senders that are a second behind, gains nothing.

## What changed on the way

- The first plan was to mark each version as it was written. That needs the replaced event's timestamp, which
  in a large room is a read from the vault for every membership event, fork or no fork. Versions are checked
  only when a fork asks, and the stretch that has passed is remembered. Nothing new is stored.
- The first test agreed with Synapse, but had taken the shortcut only 36 times in six rooms: the twin test crosses
  many gaps, and a crossed gap is no step. `tests/rooms/test_room_lag.py` now mostly delivers without crossing, and
  fails if the shortcut is rare.
- With the resolver gone, `prev_content` showed up at 4%: the event that was just replaced was being found by a
  scan. The cached current value now remembers the one before it.

What is left is flat. About a tenth of the owner's time is the engine's write, a sixth is rendering for `/sync`,
and no other function has more than 5%.
