# A late link repeats events for one kind of sliding reader

**How it showed.** First, link and last descend from one another, and arrive as last, first, link. A reader fills its next `limited` reply by paging back to the newest event that it holds, which is the first. It passes the last, and has that twice.

**No server can avoid it** while pages have ancestors before descendants.

1. While the link is missing, the first cannot be told from a new fork, so it [must be synced](late-ancestor-had-no-mark.md#why-the-order-cannot-be-known). It is then the reader's newest event. If it were instead put behind the last, this reader would never page far enough to get it.
2. More events then come than the reader's `timeline_limit`, so a reply with `timeout=0` is `limited`.
3. Once the link is known, a walk back from that reply meets the last before the first.
4. That walk must have the last. A reader that drops its timeline at a gap makes the very same requests, and has no other way to get it.

**A reader can avoid it.** `/messages` takes the previous `pos` as `to`, and such a page repeats nothing. The specification also tells clients to drop repeated IDs.

**The two missed marks** were seen by the promise checker, which [drops the page that has the mark](full-inbox-reorders.md). In 500 random orders of three to seven events, with forks, lost replies and a withheld event in half of them, two sliding readers each got every event once or a mark for it. That ran on one real node with no faults.

**Tests.** `tests/client/test_sliding_sync_with_late_links.py`, which has ten such orders.
