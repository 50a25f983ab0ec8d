# A repeated upgrade made a second replacement

**Found by** an independent tester, a model: `record/repeated_upgrade_splits_room`.

**How it showed.** The tombstone led to one room, and the alias and the listing to another.

**Cause.** An upgrade ignored a tombstone that was there.

**Fix.** The first tombstone stands. The same user's same request finishes moving the aliases and gives that room. Any other is refused.

**Cost.** A deliberate second upgrade of the old room needs an empty tombstone first.

**Twins.** Of two upgrades at once, the loser leaves the room that it made. A front that dies before the tombstone leaves its maker in a spare room that nothing leads to. The new test also showed that upgrading a room with no power levels took its creator's power in the old room; such a room now gets none.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
