# A full inbox shows descendants first

**Fixed.** Found by a tester of draining, a model.

**How it showed.** The promise checker, seed 9101, ran drains and a move on three nodes whose cores were overloaded. Its remote servers fell minutes behind, and got 429s for a full inbox. `timelines` broke 857 times, all in one room.
Each reply that was out of order had marked gaps, and the room's last `/messages` had every parent before its children. The cutover also passed its limit, with a wait of 220 s. No other promise broke.

**The cause.** A walk that finds the inbox full answers `WAITING`, which starts the same minute as a silent origin does. The waiting messages are then shown as stranded, though their origin serves what they lack.
A test showed that on one idle node, with no drain. That the checker met this same cause is inferred from its record.

**Why it is not inherent.** The [limit on order](late-ancestor-had-no-mark.md#why-the-order-cannot-be-known) needs a link that nobody gives. Here the server could walk back without storing what it passes, and then work forwards.

**Why it was not simply made to wait.** Showing is also what frees the inbox (`Inbox._drop_shown`). Without that walk, a gap larger than the inbox could hold the room's messages for good.

**The checker.** Its complaints of an unmarked gap were all of sliding readers whose pages did have marks. It excuses only a gap on a fill's last page, which a sliding reader discards. That was left as it is.

## The fix

A front walks back keeping two IDs for each page, and then fetches each page again, oldest first (`long_walk.py`, `long_gaps.py`). Those events lack nothing, so they need no space.
Each page that a peer supplies restarts the hole's clocks, and so does a late loan. If the walk ends at a withheld parent, the oldest events overdraw the share by up to a quarter.
They are crossed to or shown as usual, and give their space to the next. `test_gaps_larger_than_the_inbox.py` covers the three endings.

**Cost.** What does not fit is fetched and verified twice, or more where the graph forks. While the oldest events wait for space, the walk is resumed after each second's rest. A failover starts it again.

**What lost,** by reasoning. Keeping one event of each page in the inbox has no bound if a peer gives events singly. Keeping only the frontier makes the fetching quadratic.

**Where waiting still ends.** After 100,000 pages, since no server can tell a longer chain from an endless one. And when a parent is withheld while the overdraft has for a minute been full of events that cannot be shown, such as state events.
Those have no verdict until the parent comes, which may be never. So the later messages are either held for ever or shown first, as behind any withheld parent, and they are shown.

**Checked** by a second reader, a model, who saw all three endings fail on the old code, and wrote the rest of this entry.

## After the waiting has ended

The first fix left a bug here. The walk had shown that the held oldest events lead to the hole, and forgot it. So the withheld parent, once pushed, joined the end of the timeline with them.
Each waiter that a walk meets now records the hole (`Waiter.leads_to`, table 780), and `ordering` follows that like a stored link. When the last such waiter leaves, the hole is asked about at once.
It costs one small row for each copy of those waiters, and a read for each waiter when it leaves and after a failover. `test_walks_that_end_early.py` failed without it.
The row is charged to the copy's origin, but never refused, since a walk only happens when the share is full.
A review found that the hole's own event did not count as a descendant once it had been crossed to, so the parent went between it and the message. It counts now.

**What lost,** by reasoning. Waiting for ever lets one server stop a room: see the first step below. Keeping the record in memory alone loses it at a failover, and no walk follows a crossing to find it again.

## Slow walks

**A dripping peer.** Each page restarted the hole's clocks, so one event a minute held other servers' messages for 100,000 minutes, and the next walk began afresh.
A gap that fits had the same fault, by fetch or by push, since each parent opened a new hole with new clocks. Now a walk's time passes from a hole to the event that fills it, and on to that event's holes.
After ten minutes the messages are shown behind a marked gap. The walk goes on, and what it brings is placed ahead of them, so only an ancestor that is pushed before its link is stored comes out of order.
Ten minutes is a choice, not a measurement. A step counts for a minute at most, or an origin that returns from an outage would have all that it serves shown before its verdict. A failover restarts the count.
A least rate of events lost, by reasoning: an endless chain can be served at any rate.

**A walk that waited for space** fetched every page again each second. The front now keeps its trail, and asks only for the hole's page and the last one. It walks the whole chain once more before it gives up, to meet new waiters.
Sleeping inside the errand lost, by reasoning: three such walks would take all of the origin's errands, including those that free the space. `test_slow_walks.py` covers both faults.

## What no server can avoid

Let a peer serve a chain of N state events, each of which also cites a parent of its own that is withheld, with no state. Another server's message M follows the chain.

1. M must be shown in the end. The parents may never come, and every later message may descend from M, so waiting would let one peer stop the room.
2. Before that, the server may read the chain as often as it likes. Afterwards the peer refuses every request, so walking again before each placement tells nothing.
3. The peer now pushes X, whose parents we have. X belongs before M if it is one of the N withheld parents, and must otherwise be [synced as a new fork](late-ancestor-had-no-mark.md#why-the-order-cannot-be-known).
4. Out of 2N such events the peer can choose the N in over 2^N ways. M's hash depends on the choice but cannot be inverted. With N above the bits that the server may keep, it cannot tell for every X.

So some links must be forgotten, and then count as missing. A chain with no end in sight is the same case with step 1 alone: the walk must stop somewhere, and has not seen what lies beyond.
The proof shows that bounds must exist. It does not show that ours are the largest: a server that kept bare IDs instead of events would remember more in the same space.
The best behaviour is to place rightly what is remembered, and to move the rest, with a `limited` sync, when the link comes. `test_walks_that_end_early.py` asserts both.

**Checked** by a third reader, a model. The counting holds, and so does step 1 for a slow chain: after any time, it cannot be told from an endless one. Ten minutes, 100,000 pages and ten gaps are choices, which an honest server can pass. [All three have since gone](child-before-parent.md#three-bounds).

## A child before its parent in one reply

Three replies of seed 9101 had that. In each, both events were in the fill, which is several pages of `/messages` read backwards across marked gaps, 24 to 47 events apart. None was in a sync's own timeline.
In the first, another reader had been given the parent without the child two seconds earlier. The other two were the same pair at the same moment, and three fills that ended 1.6 to 16 s later had it in order.
No reader had been given either child before. That fits a child that arrived between two pages and pulled its parent ahead, after the reader had passed the parent: the limit on missing links.
It is inferred, since the record has neither page boundaries nor times of arrival.
[Later runs](long-walk-repeats.md#a-child-before-its-parent), which timed each page, had such pairs for that reason.
