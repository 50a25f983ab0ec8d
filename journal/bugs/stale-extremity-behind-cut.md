# A stale extremity survived the upgrade if its gap had been compacted

**Found by** an independent tester of the fixes, a model: `rooms/upgrade_keeps_stale_extremity_behind_cut`.

**How it showed.** After the upgrade, a topic was reset when its sender was demoted, and our next event signed the reset.

**Cause.** [The repair](stale-extremities-after-a-gap.md) follows parents, and behind a cut there are none to follow.

**Fix.** If a room has an older extremity behind the cut, and its state is that of the newest one, the repair merges them at once.

**Cost.** One empty event in each such room.

**What stays.** A reset that had happened by the upgrade, and rooms where none of our members may send anything.

**Option that lost.** Dropping the extremity: it may be a true fork, which nobody would then cite.

**Test.** `test_an_extremity_behind_a_cut_is_merged_before_it_can_reset_anything` in `tests/rooms/test_repairing_extremities.py`.
