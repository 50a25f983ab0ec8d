# What grew with age

**Problem.** In a 31-minute run under faults, `cairn compact` took 10 to 70 s at first and never finished after minute 18.
One room held 2,000 events/s for 15 s and not for 75 s. Something cost more the older a server was.

We sampled a shard worker's stack by CPU time, minute by minute, and noted what each long operation waited for. Runs had
one node on four cores of a shared 32-core virtual machine, once each. Only large differences mean anything.

## We had blamed the digest

It did grow, but it was the smaller part. With 90 rooms at 500 events/s, a round of `cairn compact` took 5 to 12 s, of
which the cuts took about one. The rest was giving space back: 48 shards in a row, each sealing some ten tables and then
writing a whole snapshot. That is thousands of turns in the back lane, one after another. In the long run that lane also held
every member who had fallen behind, so we infer that each turn waited for them all.

| Option | Outcome |
|---|---|
| More shards at once | Measured [before](compaction-at-scale.md#cairn-compact-against-live-events): it slows live sends severalfold |
| Never seal by hand | Reasoned: an operator who compacts a quiet server and looks at the disk would see the newest rows at four times their size |
| **Seal only shards that take no event meanwhile. The others free what was cut, and put off their snapshot** | Measured: 1 to 4 s a round |

Our first test for a busy shard had no time to see one. It took the first shard for quiet, and sealed it for 9 s.

A command that was killed left up to 16 cuts and a whole reclaim running, and the next command added its own. Those
requests are now cancelled when their client leaves.

## The digest

It is a hash of sorted hashes, so it cannot be updated in place, and its format is published.

| Option | Outcome |
|---|---|
| Read and hash every state event at each cut | Measured: the last column below |
| Store the hashes | Reasoned: 55 bytes or more on disk for each member, for ever, and a new stored format |
| Take every ID from the index of the current state | Reasoned: it trusts the index, and still reads a block for each member who has changed since the cut |
| **Keep the last cut's hashes in memory. A new owner takes them from the index, and checks them against the last digest** | Built |

In `python -m tests.rooms.cut_benchmark`, in seconds of the event loop's CPU, with 2,000 changes between cuts:

| Events in the state | A whole cut | A new owner's first | The full digest alone |
|---|---|---|---|
| 8,791 | 0.04 | 0.08 | 0.29 |
| 46,482 | 0.04 | 0.29 | 1.01 |
| 128,872 | 0.05 | 0.89 | 3.19 |

A thread still merges and hashes 40 bytes for each event in the state. The design has a cut agreed only once its digest is
recomputed from the sealed bytes. Every hash in a digest still comes from stored bytes, read by this cut or an earlier one. What
is lost is that a cut no longer happens upon later damage to an old body. `cairn verify` and the scrub find that.

## Smaller growth

| What | Share of the worker | Change |
|---|---|---|
| Each cut read the bodies of an absent peer's whole backlog, and looked up 70 anchors for the boundary layer | 5 to 9% | Parents are remembered between cuts, and found among their neighbours. In another run 5% was left, as each pinned event is still read and copied once |
| Collecting garbage five times a second, which found none | 1 to 4% | As on fronts, new objects are set aside unseen |
| Each new ID was tried against the filter of every sealed run | 2 to 4% | 7.4 µs became 3.4, with seven runs |
| `cairn status` read 64 records of every room for one date, and the governor 64 others in each round | Not measured | One record, and samples at round numbers that are remembered |

Fronts also collect everything when their memory doubles. On a shard worker that stopped every room for 0.4 s within a few
minutes, so there it waits for four times as much. The half-hourly full collection takes as long.

## What did not grow

We had suspected state history, the auth graph and forks. None rose in any profile. `room_benchmark busy --events 400000` went
from 216 to 285 µs an event in steps, and then stayed: sealing began, new IDs met filters, and speakers' member events left
the cache. So a room's first 20,000 events are cheaper than the rest, and a run of 15 s measures little else. With these changes, one
room at 1,000 events/s and `--compact 10s` took its worker 13.9, 14.4, 13.9 and 13.8 s of CPU in the four 20 s after its first.
