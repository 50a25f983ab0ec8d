# Events whose parents we lack

The inbox is as described here. [How its gaps are scheduled](gaps-side-by-side.md) has since changed.

**Problem.** A Synapse that was away for four days sends its newest events, not the 50,000 before them,
and never resends what got a 200. So we must own an event before we can judge it, and then get the rest
quickly, from a peer that may refuse to give old state.

| Option (reasoned, not run) | Trouble |
|---|---|
| Fetch while the transaction waits | One gap stalls everything from that server, and it gives up after 60 s |
| Fetch ten events, then take the peer's `/state_ids`, as Synapse does | Trusts the peer, moves the whole state of a large room, and fails if the peer refuses |
| **Commit to an inbox, and walk back until the parents are known** | Each pulled event is written twice |

**Choice.** The last (`rooms/remote/inbox.py`, `services/federation/gap_filler.py`). The walk keeps only
its frontier and the IDs it has stored. The events go into the inbox, keyed by depth, and one pass judges
them oldest first. After a crash that same pass finds the frontier again. The walk stops at the depth of our
own join, or a fork from before it would pull the room's entire history.

Synapse gives 20 events for `/get_missing_events` and 100 for `/backfill`, so the walk changes to
`/backfill` when it sees a reply of exactly 20.

**Measured** on a 32-core AMD EPYC machine at a load average of 140 to 160, with one front and one shard
worker, and a scripted peer that refuses `/state` and `/state_ids`. The room was new, not one of two
million events.

| | Requests | Wall time | Front CPU | Shard CPU |
|---|---|---|---|---|
| 50,000 withheld events, half of them joins (three runs) | 53 | 27 to 28 s | 7 s | 15 to 18 s |
| A second Cairn joins that room, 25,007 state events (two runs) | | 10 to 12 s | 3 to 4 s | 4 to 5 s |

Half of the front's time is Ed25519. The two phases do not overlap, because nothing can be judged until
the walk ends. The joining front's peak memory rose by 28 MB.

**What was wrong at first.**

- Trays are per origin, so that one server's stuck events hold up no other. But then each server that built
  on a held event started its own fetch: the simulator counted 85 requests for 31 withheld parents. An event
  whose parent is itself in the inbox now waits a second and is released with it: 26 requests for 26.
- Asking for the state at the missing parent is not enough. If that parent is forged, or its server is gone
  with its keys, every later event in the room descends from it and waits for ever. The fallback is the state
  before the child. When keys are what is missing, it waits two minutes first, so that a brief outage cannot
  drop members from the state.
- Signing on the way out means signing whatever is stored in our name. A third-party invite needs no
  signature from its sender, and a restricted join names its own authoriser, so either could have had us sign
  a stranger's event, even a rejected one. Both are now refused before they are stored.
