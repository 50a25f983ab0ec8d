# A failover in a gap's walk hid a departed member's messages

**Found by** a developer, a model, in what [an earlier fix](walk-into-gap-hides-leaver.md) left.

**How it showed.** A gap's last event was sent to us, and the server was killed halfway through fetching its ancestors. After the restart, one of a departed member's three messages was shown. Without the kill, all three were.

**Cause.** The fetched events wait in the inbox, which is durable. That they were fetched was only in memory, so they then counted as sent, and their soft failure stood.

**Fix.** A bit in the stamp of the inbox's row says so (`Inbox.was_fetched`).

| Twin | Fix |
|---|---|
| The link first moved all its ancestors into the gap, and then judged them again. After a failover in between, nothing was left to move, so none was judged | Each is judged before it moves, and shown in the same step (`latecomers.pull`) |
| The link itself was stored, and judged again only after a pause | It is still in the inbox then, and is judged again when it proves a duplicate |

**An option that lost.** Counting every reloaded event as fetched would show sent events that the specification hides.

**Cost.** One more lookup for each event that leaves the inbox, mostly in memory. Rows that 0.4.0 stored count as sent.

**Test.** `tests/federation/test_failover_in_a_walk.py`. Five of its six cases fail without the fix, and the sixth is the control.

**Replaced in 0.6.0** by [one rule for sent and fetched events](../shown-before-the-verdict.md).
