# An event that moves after it was shown

**Problem.** Take `first ← withheld ← last`. `last` arrives across a gap, and a sync gives it with a token T. `first` arrives,
looks unrelated, and joins the end. Then `withheld` links them, and `first` moves behind T. Reader A synced in between and
holds `first`. Reader B did not. In 0.2.0, paging from T gave `first` to both, so A had it twice.

## What cannot be had

**No server can put A's events in causal order.** A was shown `last` and then `first` while no link was known. The server
cannot tell this run from one in which `first` is an unrelated event, which it must deliver. So the promise can only be about
ancestors that are known when they are shown.

**No server that keeps nothing about devices can serve both readers.** A and B send the same request with the same T. If the
page has `first`, A gets it twice. If not, B gets it only from `/sync`, after a known descendant, or never.

**No server can be perfect when a reply is lost.** Let the sync that gave A `first` be lost, and let A page from T before it
retries. The server has seen the same requests as when the reply arrived, so it must leave `first` out. The retry can then
give it out of order, or leave it out and say `limited`. We do the second. A stock client then drops its timeline and pages afresh.

## Options

| Option | A | B | Cost |
|---|---|---|---|
| Give it to both (0.2.0) | Twice | Right, unless a front's tail still held it, which gave it after the link | |
| Old tokens see the old order (reasoned) | Once | Once, but after a known descendant. That is the common case: a peer resends a gap oldest first | None stored |
| Put a shallow event in the gap on arrival (reasoned) | Once | Right | A late fork that is no ancestor never reaches `/sync` |
| Record every sync (reasoned) | Once | Right | A write for each sync |
| **Record only syncs that show an event which may move** | Once | Right | Such events are served by the shard, with one row for each device and room |

**Choice.** The last (`rooms/history/handed.py`). We had rejected a record as a write for each sync. But only an event that is
older than an open gap's child can move, and live traffic is newer. Under a filter each such event is recorded alone, so that a page still gives what the filter left out.
A sync from an older token takes the record back. Fresh walks and `/context` neither write it nor lose events to it, since
we cannot assume that a client merges those with its timeline.

matrix-js-sdk drops a repeat by its ID, as far as we know its code, so A's screen is as before. The gain for people is the `limited`
sync: a reader who had already paged across the gap used to miss `first` until a reload.

## Which events may move

At first depth alone decided. Any server on the way to the gap could then have an honest server's message repeated, by understating a depth. So could a gap before a rejected event
over 10,000 ahead, whose claim is capped so that it cannot make all later traffic suspect. Now the date counts too: whatever a child lacks was made before that child reached us.
That takes our own clock and the event's own date, and no third server's word. It adds the events that were under way when the gap opened, and those from slow clocks.

**What is left cannot be told from live traffic.** Take an event X that is deeper than the gap's child C, is dated after C came, and does not descend from C.
In one run X is a new message from a server that has not seen C. In another its clock is fast, and the missing parent cites X under a false depth. The runs are the same, byte for byte,
until that parent comes, which is after the sync that showed X. By the second argument above, serving both readers takes a record of that sync. So it takes one in the first run too.

| Option | Why not |
|---|---|
| Record every event that does not descend from C (reasoned) | Exact. But nothing descends from a refused C, and gaps can stay open for ever. One such event would take a room off the fronts for good, at a write for each device and sync |
| Leave X out of every page from an older token (reasoned) | Reader B loses it, and a liar can hide any message that is dated a little ahead |
| Leave X where it is, or refuse the link (reasoned) | X follows a known descendant, or an acknowledged event is never shown |
| Repeat it | Chosen until 0.6.0. Nothing is lost, and a client can drop a repeat by its ID |

### Going by descent

0.6.0 takes the first option, and removes its "for good". An ID is a hash, so nothing that descends from an event which we made after a gap opened can lie in that gap.
An event's record has a bit, set unless it is ours or one of its parents came since the last gap without the bit. No server's word enters into that.
If none of our members speaks for 100 such events, one sends an empty event, once for each gap. Where senders choose IDs, the date still decides, as nothing dated later is moved there.

Cost: after a gap, remote events are served by the shard and recorded for each device, until the room's servers cite an event of ours. The same holds once after the upgrade, in each room with a gap.
The first gap of a room costs nothing for the descendants of its child. Where none of our members may send an empty event, one repeats their join, which stays in the room's state history.

The server's CPU for each event, in milliseconds, with 40 readers and 40 remote messages a second on a loaded machine:

| Room | First 100 events | From the 200th |
|---|---|---|
| No gap | 14, 11, 12 | 14, 10, 11 |
| Two gaps that stay open | 30, 19, 16 | 14, 12, 10 |
| The same, and no member of ours may send | 33, 17, 16 | **35**, 10, 9 |

The first run of the three was before a member would repeat a join. Every reader got each message once and in order.

`everyday` does not pay: its withheld parents are fetched before their children are judged. Of 5,253 events at 150 a second, none opened a gap or could move.

Two cheaper designs lost. A front's session knows what it has shown, but is lost with the front. Recording the syncs that *missed* the event, once it has moved, loses it for a device whose earlier sync was `limited`.

## Slow readers

A long fault run reported 209 children without a parent at readers who were minutes behind. `tests/client/test_slow_readers.py`
has such readers fill their gaps a page at a time, among forks, late ancestors, cuts, crashes, failovers and a move. It found no unmarked
gap. The workload's readers did not look at marks, so a cut that overtook them is the likely cause; the run's record cannot prove it.
`sim run everyday --rate 200 --scale 0.003 --rooms 3 --compact 1s --sync-pause 6 --seconds 40` gave 8 such reports, all at readers who had been told of a cut.
Reading the code found four other faults, each of which now has a test:

| Fault | Fix |
|---|---|
| A gap before a rejected event took no position, so no sync was `limited` | It takes one |
| A token older than the anchor horizon became the horizon, and missed the mark when that was the cut | As the older end of a stretch it means the start |
| A gap that was filled while a read was suspended lost both its events and its mark. An event that moved meanwhile came twice | It is read again |
| Ancestors of a compacted event stayed after its descendants | They move behind the cut, and can still be fetched by ID |

**A wrong guess.** We first moved those last ones to the front of what was left, to keep them visible. The property test failed
in 4 of 15 runs: slow readers held the compacted descendant, and then paged to its ancestor.

## A parent that nobody has, nor its state

Every descendant waited for ever, which in a live room is every later remote event. Once the origin's tray was full, its
transactions got 429s, for all its rooms.

| Option | Trouble |
|---|---|
| Judge the child on our own current state (reasoned) | A guess: a wrong verdict is final, and we would serve that state to others |
| Drop the child (reasoned) | It was acknowledged |
| **Take a sender's word for the state at a later event** | The events that are passed over stay unseen, behind a marked gap |

The messages that wait [are now shown](bugs/acknowledged-messages-never-shown.md). The last option trusts nobody further than crossing any gap does. A tray that stays full still gives 429s. We tried errors
for single events after ten minutes (5bde8b4), to free the origin's other rooms, and took that back: a sender never repeats such an event,
and ten minutes can be a passing fault of our own, such as lost DNS.
