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

**Cost.** A limit that is not used up scans the room twice. 

**Tests.** The last four in `tests/moderation/test_bulk_redaction.py`. What was redacted wrongly cannot be brought back.

## From level 8

**A soft-failed event that came after the order was redacted too,** as it takes no position. While an order runs, its shard now notes the first such event of that user in each room. Giving it a position lost, as that would wake every reader of the room.

**Compacted messages were skipped,** though other servers and devices kept them. Once all that is here is redacted, the job walks other servers' history back from the checkpoint to the user's first membership, and redacts what it finds. That costs a request for each hundred events, and its progress is committed with each redaction. A server that is down ends the search of that room, which the status then names, since a shutdown may be waiting for the job.

That left out a message which no other server has. Cuts now [keep IDs while there is space](../ids-of-compacted-messages.md).

**Tests.** `tests/moderation/test_redacting_compacted_messages.py`, and `test_a_soft_failure_after_the_order_stays`.
