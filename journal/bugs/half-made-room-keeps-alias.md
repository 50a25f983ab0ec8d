# A fault left an alias on a room that nobody could enter

**Found by** an independent tester, a model: `record/half_made_room_keeps_alias`.

**How it showed.** After a kill, 4 of 12 repeats got `M_ROOM_IN_USE`, and their aliases led to rooms with no member.

**Cause.** The alias was taken in one commit, and the creator joined in a later one.

**Fix.** The same creator takes the alias over. The old room gives it up first, so an attempt that is only slow fails. A room's first state is one commit, up to 50 events or 256 KiB.

**Cost.** The empty room stays.

**Not covered.** A larger first state can still be cut short, and so can the listing and the invites. The maker is then in the room, and the repeat is refused as for any room that exists.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
