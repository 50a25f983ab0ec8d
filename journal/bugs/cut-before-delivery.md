# Messages that were cut during an outage reached no other server

`known/k6_cut_during_outage_never_delivered` and K6, shown by an independent tester of the known bugs, a model. **Fixed within a bound.**

**How it showed.** With our link down past `federation.patience`, 30 messages were sent and compacted. The peer got 6, and the rest existed nowhere.

**Cause.** A written-off server was owed only each room's tips, and was to fetch the rest. A cut kept only redactions and removals for it.

**Fix.** A cut copies our own events from the first that any server may lack (`rooms/outbox/undelivered.py`), and a catch-up sends them in order. A redaction rewrites the copy.
The debt moves on with each page, so a catch-up that fails does not start again. Whose outage it was no longer matters.

**A hole in the first fix.** A second tester, a model, had a catch-up fail after one page of redactions. The debt had moved past the messages between them, so the next cut kept no copies (`paid_debt_skips_unsent_messages`).
It now moves only over pages that lie behind the cut.

**Cost.** Two tables. In a room with an absent server a cut reads its events a second time. The copies are charged to `shares.outbound`, so they cost no history.
Redacted text leaves them at once, but compacted text can stay for up to 30 days from its arrival.

**Options that lost.**

- Holding the cut back. Every old public room has dead servers, so those rooms would never be cut, and the others would pay.
- Pinning the bodies. They would stay readable, hold back the anchor horizon, and be freed only by the room's next cut.

**What stays open.** A dead server looks the same as a long outage, so without a bound the disk fills. Copies last 30 days, a shard's take at most half of the share, and they give way to the log and to room keys.
The room that holds most loses its oldest first, with a warning. Other servers' events are copied [only where ours need them](synapse-drops-compacted-copies.md).
`tests/federation/test_cut_outgrows_the_outbound_share.py` shows the bound.

**Test.** `tests/federation/test_undelivered.py`. It fails without the fix.
What is not yet compacted on the server's return has [a fix of its own](cut-soon-after-a-return.md).
