# A full inbox shows descendants first

**Open,** as `full-inbox-reorders`. Found by a tester of draining, a model.

**How it showed.** The promise checker, seed 9101, ran drains and a move on three nodes whose cores were overloaded. Its remote servers fell minutes behind, and got 429s for a full inbox. `timelines` broke 857 times, all in one room.
Each reply that was out of order had marked gaps, and the room's last `/messages` had every parent before its children. The cutover also passed its limit, with a wait of 220 s. No other promise broke.

**The cause.** A walk that finds the inbox full answers `WAITING`, which starts the same minute as a silent origin does. The waiting messages are then shown as stranded, though their origin serves what they lack.
`test_full_inbox_shows_descendants_first.py` shows that on one idle node, with no drain. That the checker met this same cause is inferred from its record.

**Why it is not inherent.** The [limit on order](late-ancestor-had-no-mark.md#why-the-order-cannot-be-known) needs a link that nobody gives. Here the server could walk back without storing what it passes, and then work forwards.

**Why it was not simply made to wait.** Showing is also what frees the inbox (`Inbox._drop_shown`). Without that walk, a gap larger than the inbox could hold the room's messages for good.

**The checker.** Its complaints of an unmarked gap were all of sliding readers whose pages did have marks. It excuses only a gap on a fill's last page, which a sliding reader discards. That was left as it is.
