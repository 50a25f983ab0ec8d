# A bulk redaction took other events than were ordered

**Found by** a tester of moderation, a model, with four scripts against 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a member scrolled back, `limit: 3` destroyed three old messages and left the spam | The search went by event number, and fetched history has the highest | With a limit it goes by the timeline |
| A message sent after the order was redacted | A room's bound was taken when the job reached it | The bound is the shard's position when the order was committed |
| A name stayed, with `failed: 0` | A field's name was sought anywhere in the event's bytes, and such an event was skipped | The one field that the auth rules read for that membership is looked up. An event that must stay counts as failed |
| Spam from before our join stayed, and the status named nothing | Only cuts were reported | `rooms_with_gaps` names rooms with a gap, or with events in the inbox |

**The same mistake elsewhere.** A limit counted only what it redacted. So an order that was repeated took as many older messages again, and compacted messages let it reach an old pinned one. Both now count.
For the same reason a limit stops at an open gap and at the anchor horizon, and names the room.

**Options that lost.** Fetching the missing history could download a room's whole past for one order. Going on past a gap redacts more spam, but a wrong redaction cannot be undone, and an order without a limit still can be given.

**A wrong guess.** `omit_defaults` does not shorten an `array_like` struct. The progress has its three new fields at level 6 too, where 0.6.0 ignores them.
If 0.6.0 has rewritten the row, the bound comes from the task's number, and the room in hand is finished in the old order.

**Cost.** A limit that is not used up scans the room twice. A soft-failed event takes no position, so one that comes after the order, and before the room's next shown event, is redacted too.

**Tests.** The last four in `tests/moderation/test_bulk_redaction.py`. What was redacted wrongly cannot be brought back.
