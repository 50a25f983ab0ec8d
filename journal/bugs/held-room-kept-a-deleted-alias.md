# A room went on advertising an alias that was deleted during a restore's hold

**Found by** an independent tester of the fixes to restores, a model. It came with [the hold](sends-forked-from-a-restores-lost-events.md), and was never released.

**How it showed.** Deleting the alias got a 200, and it stayed in `m.room.canonical_alias`, free for anyone to take.

**Cause.** The alias went first, and every refusal of the room's event was taken for a lack of power, a 429 too.

**Fix.** The room's event comes first, and a 429 is passed on. That also covers a full budget, and a front that dies between the two steps.

**Cost.** An advertised alias cannot be deleted while its room refuses sends.

**Twins checked.** Profile changes are tried again after a 429. An upgrade's tombstone is refused before anything else is changed.

**Test.** `test_an_alias_is_not_freed_while_a_held_room_advertises_it` in `tests/backup/test_what_a_restore_lost.py`, seen to fail without the fix.
