# A flood of long user IDs was frozen too late

`move/join_flood_escapes_freezing`, found by an independent tester of 0.6.0, a model.

**How it showed.** 8,000 joins with IDs of 250 bytes cost other rooms two fifths of their messages.

**Cause.** A member's rows counted as 200 bytes whatever their keys, and other state keys as nothing. All rooms paid for the rest.

**Fix.** The count of rows sums the tables of current state by room, at the engine's price. See [the flood behind padded state](padded-state-hid-a-flood.md).

**Test.** `test_a_room_pays_for_the_rows_of_its_members`, on both engines, in `tests/budget/test_measured_floors.py`.
