# One member could take a room's history out of its timeline

**Found by** an independent tester of rooms, a model: `rooms/cycle_hides_timeline` and `rooms/backdated_message_hides_timeline`.

**How it showed.** Every message since the cut vanished from `/messages` and `/sync`. In versions 1 and 2 a member named a parent that did not exist, waited for a cut, and then wrote it on top of the
newest message. In any version, past the anchor horizon, a backdated message did as the child.

**Cause.** A missing parent goes before its child, and [takes its ancestors along](../moved-events.md), even behind the cut. That is sound only if those really are older than the child's place.

**Fix.** `GapFiller.pull_ancestors` moves nothing to a place at or behind the horizon, where a date alone can put a child. Where senders choose IDs, it also moves nothing if an ancestor is dated after the child arrived,
or cites the parent. That covers the twin with no cut, which reordered the history. The parent alone still goes before its child. Hashed IDs prove the order everywhere else.

**Cost.** A true ancestor stays after its descendant if that has expired, or in versions 1 and 2 if its clock was fast. Messages that were hidden in this way stay hidden.

**Option that lost.** Never moving anything behind the cut: a slow reader who holds the compacted child would then page to its ancestor.

**Tests.** The last two in `tests/rooms/test_room_expired_history.py`.
