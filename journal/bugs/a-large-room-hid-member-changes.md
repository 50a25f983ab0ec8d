# A large room told a device with no usable token of no member

**Found by** a developer, a model, as what [an earlier fix](whole-room-hid-member-changes.md) left.

**How it showed.** After a move from Synapse, a lazy device missed the latest ban in a room that had had over 5,000 members.

**Cause.** It got all members or none.

**Fix.** It gets the 5,000 newest, which is the bound of any lazy sync, and stand-ins for members whom resolution removed.

**Cost.** A pass over the room's members, and about 2 MB, once for each such device and room.

**What stays** is `large-room-hides-member-changes`. Sending all members over several syncs would close its first half, and needs a cursor for each room in the token. That was not built. A member who joined only in a lost future is in no record here, and a sync can remove only a key that it names.

**Test.** `tests/rooms/test_lost_token_in_a_large_room.py`.

**Since 0.8.0** the remainder is closed by [one rule for all such bounds](../state-in-pages.md).
