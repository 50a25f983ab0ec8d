# A child before its parent

The suspected bug `child-before-parent` had four parts. Three bounds and two kinds of fault at cuts are fixed. What the search finds besides is the [limit on missing links](late-ancestor-had-no-mark.md#why-the-order-cannot-be-known).

## Three bounds

A walk through a gap ended its waiting after ten minutes, or ended after 100,000 pages, and a waiting event remembered only ten of the gaps that it leads to. An ancestor that was then pushed came after its descendants.

| Bound | Now |
|---|---|
| Ten minutes | Messages wait for as long as the walk advances. Every ten minutes, each server with an event behind the gap is asked for the event that the walk has reached. The waiting ends only if one lacks it, or is silent for a minute |
| 100,000 pages | Of each run that long only the first page is remembered, and the rest is walked again in its turn. The count starts only once the waiting has ended, to free the state events |
| Ten gaps | Further ones are kept while they fit another twentieth of the origin's share, at about 50 bytes each. Beyond that it is the [limit of space](full-inbox-reorders.md#what-no-server-can-avoid) |

**Why some waiting must end.** Server A gives an endless chain, and server H, which lacks it, builds on its tip. H's messages must be shown, or A has stopped the room. After any time, that cannot be told from a long chain that is honest.
But a server that has the chain has a finite one, so its own messages can safely wait. A server that lies about that holds up only itself.

**Where that falls short,** as a second reader, a model, found. The check shows only that H has one event. A can hand each to H just before it hands it to us, so H passes with no chain, and its messages wait with no bound. That is `dripped-gap-holds-others`. Asking H for a fixed number more only makes A hand over more. A sound check walks H's history down to what the room has, which costs a fetch of the whole gap from each waiting server, and is not built.

**What lost,** by reasoning. Waiting for ever lets A stop the room. A `limited` sync alone changes nothing, as paging gives the same order. Putting each event of low depth ahead of the gap lets a false depth take new messages out of every sync.

**Cost.** One request to each such server every ten minutes of a walk. A page is fetched three times, not twice, in a gap of over 100,000 pages. A front of 0.7.0 cannot ask, so beside one the waiting may still end after ten minutes.

**Tests.** `test_slow_walks.py`, `test_walks_that_end_early.py`, and on running servers `test_slow_gaps_keep_their_order.py`.

## An ancestor of a compacted event

`tests/rooms/test_readers_beside_late_links.py` plays forks, withheld events, stranded messages, crossings, cuts and restarts in one process. Four readers sync and fill their gaps, the slowest at one step in fifty, and two walk back again and again.
It fails on a child before its parent unless a link between them had not been received when the parent was given, and on any missing event with no mark. It found two faults, each with all links received.

1. **A waiting event linked a late ancestor to a compacted one.** The ancestor joined the end, after whatever descended from the compacted event. Even a fresh walk had that order.
2. **A reader had the child, which was then compacted.** Its late parent went ahead of all that the cut had left. That is right for a fresh walk, but a reader whose token lay at or behind the cut got it after the child. This needs a reader who is far behind, as in the sightings.

| Design | Rooms with a wrong answer |
|---|---|
| Before | 1 of 12 |
| Put such an ancestor first, for the first fault alone | 8 of 40: the second fault, which it made commoner, and the front changing under a walk |
| A stand-in cursor: the first slot, a zero byte, and the place that it would have had. Readers who are past that place skip it | 1 of 81 |
| Also follow compacted events that would have been pulled | 6 of 400 |
| Also for a token between the cut and the first slot, and for a link that goes behind the cut | 1 of 500 |
| Also give compacted ancestors that lack a parent the place to which they would have been pulled | 0 of 500, of which 300 were new |

With stand-ins, the order and who is given the event are those of a server that never compacted. They need no table and no level, as 0.7.0 reads any cursor. While it owns the room, it gives them to readers as before.
**Cost.** If a cut has left nothing, the first stand-in takes an event number for its slot. A reader who is past the child no longer gets the parent in a sync, only by paging, as with any gap that is filled late.

## The other sightings

- **22 of 457 walks.** The last 500 rooms had 19,887 walks, with 10,663 events that came before an ancestor, and the syncing readers had 13,025. Each was through a link that came after the ancestor had been given, or was moved by such a link. That is the limit, as the [first reading](long-walk-repeats.md#a-child-before-its-parent) of those 22 had found.
- **A child without its parent, on twelve machines.** Those readers were [told of a cut](../twelve-machines-at-0.6.0.md), and the parents were compacted. The older case with no word of a cut [fits a crossing](../needless-gaps.md), whose mark those readers ignored. The search had no unmarked gap.
- **One distant ancestor that came late.** Its record is gone, so it cannot be traced. In that run a script swallowed a Synapse's transactions, and it then purged, so links were missing by design. The limit or either fault would explain it.

Two runs of the promise checker, on the code before these fixes, had three nodes on four overloaded cores. They had 22,428 events, 23 compactions, nine faults of which two hit a move, and readers up to 37 s behind. None of 284,885 checks of timelines failed.
No run had readers who were further behind than the cuts, or twelve machines.
