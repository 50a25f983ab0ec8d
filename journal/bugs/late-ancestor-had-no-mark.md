# An ancestor followed its descendant with no mark

Known bugs K22 and K20, shown by an independent tester of the known bugs, a model. **The order is inherent. The repeats are fixed.**

**How it showed.** Of `first ← withheld ← last`, `last` came across a gap, and then `first`. A sync appended it like any new message.

**The mark.** 0.5.0 put `coop.kettleworth.late` on such an event. No client read it, and it went by date and depth, so events in their right place had it too. 0.6.0 has none.

**An option that lost.** A `limited` timeline before the link comes makes stock clients drop what they show, and paging back then gives them the same order.

## Why the order cannot be known

Let `withheld` stay unseen. In one run it cites `first`. In another it does not, and `first` is a fork that a returning server sends late. We have received the same two events in both, apart from a hash that we cannot invert.
The second run's `first` is acknowledged and must be shown, and `withheld` may never come, so no wait is long enough. `last` was shown before `first` came, and a sync cannot insert.
Putting every such event before `last` and marking a gap fails in a third run, in which `first` descends from `last` through another unseen event.

## When a reply is lost

A page's token is the same for a device that has synced `first` and for one that has not, so the server must remember which syncs showed it. It [does so](../moved-events.md) for every event that can move.
That does not settle one case: the last reply may have been lost, and until the next sync the server sees the same requests either way.
The page must then repeat the event for one device or withhold it from the other. Cairn withholds it, and the sync that repeats the lost one is `limited`.

**The repeat after 1,000 late events is fixed.** A device's record was one row of at most 1,000 stretches. It is now a row for each block of 64 event numbers, so it is bounded by the history that it describes, and a page reads only the rows of events that moved.
Storing each stretch with its filter lost: a filter can be 64 KiB, and 1,001 syncs with a late event each would still have overflowed.

**Tests.** `tests/federation/test_links_that_come_late.py` and `test_many_late_events_come_once.py`.

**Checked** by a second reader, a model. The order holds, for timelines that stock clients append to. The repeat is proved only for a device that pages before its next sync, since that sync's token shows whether the reply came. For a later page it was a choice of cost, the bug `repeated-ancestor`. That is fixed by [going by descent](../moved-events.md#going-by-descent).
