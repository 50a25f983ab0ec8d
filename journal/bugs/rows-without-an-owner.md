# Rows of gaps, redactions and receipts were charged to nobody

**Found by** a reader of 0.6.0's code, a model. Floods on one shard then reproduced it.

**How it showed.** A hundred remote receipts took 172 kB, and their room was charged for none of it. So all rooms paid, and the room was never frozen.

**Cause.** A room was charged for ten tables on a list. Some sixty others are keyed by room too.

**Fix.** [A row's key says who owns it](../owners-of-rows.md). A room with many rows is measured even if it has hardly any state. A frozen room takes no receipt for a new thread, as those need no event.
A remote user's presence lies on another shard than their rooms, so a shard stores only a bounded number of long statuses. The others are still served from memory.

**Tests.** `tests/budget/test_floods_of_rows.py`.
