# A cut drops text and keeps the graph

**The problem.** A gap is crossed on a peer's word, and what follows is judged again when the missing parent comes. A cut made that word final, and so the soft failures that the gap had caused. [Waiting for gaps](cuts-wait-for-gaps.md) helped only the governor's cuts, and only while space was spare.
The random rooms of `test_gaps_end_as_the_whole_graph.py` hid this, as they were never cut while a lying peer's gap was open. Cut at any moment, 119 of 309 ended wrong in 0.7.0.

**The rule.** No verdict or state depends on when a cut was made. While a room has a gap, its cuts keep two things until the anchor horizon (`compaction/outlining.py`):

- Each message's parents, as distances. One that follows the event before it needs no row.
- A *skeleton* of each refused event: its redacted form, with its ID and signature. A rejected state event stays whole, as it may yet become state, and redactions still reach it.

An accepted message changes no state, and what has been shown stays so. So its parents are all that a correction needs of it.

## Three simpler designs that lost

| Design | Why it lost |
|---|---|
| A skeleton of every dropped message | One packs to 102–119 bytes, against 110–132 for a whole plain message. For Kettleworth that is an estimated 1.3 GB a day, or 470 GB over the anchor horizon. Nor would it stop a returning Synapse's resets: that fetches ten ancestors, whatever we hold |
| Only the specification's algorithm at a gap, with no overtaking, pardons or stranded messages | 70 of 100 rooms with no fork got a wrong state, one withheld message lost a ban, and an acknowledged event was never shown |
| No cut passes a gap or an absent server | One withheld parent or dead server would defeat both the budget and `--keep`. This was reasoned, not run |

## Finding descendants behind a cut

After the cut the timeline is in causal order, because a late link moves ancestors ahead. Behind it nothing moves, so a descendant can have an earlier slot and an earlier number than its ancestor.

| Tried | Result |
|---|---|
| Start at the gap's slot | About 2% of rooms were wrong |
| Start at the horizon, and take each slice's parents first in memory | None of 309 were wrong at once, but 2 of 120 in slices. A word of yesterday also cost a walk of all history, and the check for later words held the room for all of it |
| **Each word notes the earliest slot that rests on it** (`Given.earliest`), which is where it would have moved with no cut | The walk is as long as with no cut. It goes by number, and its detours to later parents are rows, so any slice is short and a crash repeats only one. It then reads `PLACES`, for state that came early as an outlier, or was renumbered |

**Earlier cuts.** A room notes its last cut before level 8. A word with a descendant at or before that cut, or the horizon, is treated as 0.7.0 treated all: the parent counts as a fork of its own. A room with no such note counts every cut as old, so level 7 needs no other branch.

## No bound changes the outcome

Three bounds decided whether a pardoned state event counted. Each now decides only when it does.

- **A correction in slices** made no extremities, since it could not tell whether one descended from the event. It now hands each watch down from parent to child as it goes (`gaps/pardons.py`), and it retests soft failures at its end. As both ways now end alike, a correction holds the room for at most 500 events instead of 100,000.
- **A state event behind over 256 refused ones** is still not watched, as each watch costs all its descendants. If it is pardoned, such a pass is begun for it.
- **One that an earlier release refused** is marked in the same way by a migration.

Many soft failures are likewise tested by a job, which lets go of the room every 50. That covers a gap that is narrowed page by page, where each page had tested a whole flood again.
While any state is known to be false, nothing is pardoned. One parent could close two gaps, and a banned user was then shown between the two corrections.

## Wrong guesses

`python -m tests.rooms.gap_sweep` found the first five. `test_cuts_change_no_verdict.py`, which tells a cut room and an uncut one the same lies, found the last.

- A join's state is never revised, so it seemed that a join needs no `earliest`. But its late parents go into its slot, and are revised.
- A walk comes twice to an event that lies after the cut but has a descendant behind it. Resolution gave the same state another version, which passed for a change and began a watch that nothing could end. States are now compared by content.
- Whether a later join had replaced a pardoned event went by event numbers, which an early outlier has too low.
- The end of a correction in slices lost track of an event that it had renumbered, and left a stale extremity.
- So it did if a fetched parent became a fork after its own page had given it other descendants.
- A walk for pardons passed through events that had only moved, which behind a cut they do not. It now stops at those in both cases, and a stranded message gets a row to tell it from them.

After these fixes, none of 1,002 further rooms was wrong (seeds 4000 to 5001). Half were corrected in slices of three events, some with crashes, stranded messages or parked extremities.

## What it costs

A cut of a room with a gap reads each record, and the body of each message that merges a fork: about 14 µs an event with one merge in ten. Most rooms that we joined have a gap for good. Links and skeletons count as growth of the room. Refused events are bounded by their own quota.

`python -m tests.rooms.correction_benchmark --events 2000000` ran once, on one core of a busy machine, beside a member who spoke every 50 ms:

| | Took | A write's wait for the room: p99 | Longest |
|---|---|---|---|
| The cut | 819 s | 0 ms | 5 ms |
| The correction | 139 s | 18 ms | 251 ms |

In a run of 40,000 events, nine tenths of the cut went on `pins.needed`, and a twentieth on links. The 251 ms missed the aim of 100. The likely cause was the last stage, which showed 200 refused events at a time, each from a block of its own. It now takes 20, and has not been measured again at this size.

One step can still hold the room for as long as a run of events is: the last of a chain of pardoned events is compared with all of it, and so is a late parent with its late ancestors.

In room versions 1 and 2 only a hash binds a parent, and a bridge may cite any compacted message. So there every cut keeps each message's hash until the horizon: at least 32 bytes, beside about 20 for its anchor.

A message that is pardoned behind a cut has no text, like its neighbours. The governor therefore still waits for gaps where it can.

## What no server can do

Suppose that a parent is withheld for as long as its sender likes, while the room goes on. Whether a later event descends from the gap, and through which others, is at least a bit for each event, and the verdict on a rejected state event needs that event. A bounded disk must drop these at last. Cairn does so at the anchor horizon. The parent then counts as a fork, so its bans hold.
