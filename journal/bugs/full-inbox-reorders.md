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

**Cost.** What does not fit is fetched and verified twice, or more where the graph forks. While the oldest events wait for space, the walk is repeated after each second's rest. A failover starts it again.

**What lost,** by reasoning. Keeping one event of each page in the inbox has no bound if a peer gives events singly. Keeping only the frontier makes the fetching quadratic.

**Where waiting still ends.** After 100,000 pages, since no server can tell a longer chain from an endless one. And when a parent is withheld while the overdraft has for a minute been full of events that cannot be shown, such as state events.
Those have no verdict until the parent comes, which may be never. So the later messages are either held for ever or shown first, as behind any withheld parent, and they are shown.
If the parent is pushed afterwards, the links that did not fit are not at hand to place it. No bounded disk holds them all, but a server could walk again before placing each event, so that is not proved inherent. Neither ending has a test.
