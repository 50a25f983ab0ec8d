# State that packs to nothing hid a flood

`move/padded_state_hides_flood`, found by an independent tester of 0.6.0, a model.

**How it showed.** A remote user filled one room with 750 MB of the letter a, and another with random state. The first was frozen and the second never. Nine other rooms lost all 900 messages.

**Cause.** Each room's floor was a guess from the length of its JSON, and the guesses were scaled to the measured total.

**Fix.** The pass that counts a shard's rows also measures each room. The parts' indexes already say which blocks hold which room, so no format changes. Growth is the measured size less that at the room's baseline, which table 1050 keeps from level 7. The guess covers only what has come since the last pass.

**Options that lost.** Compressing each large event as it arrives costs time on every send, and misses what repeats between events. Scaling the old baseline by each room's error lets a flood pass as old floor.

**Wrong guess.** The first version stored the baseline at that day's price. A tester's move from RocksDB to SQLite then froze a room that had gained nothing. It now stores plain and compressed sizes, and prices them afresh (`test_a_floor_that_costs_more_in_another_cluster_is_no_growth`).

**What is left.** A block that rooms share is still split by guess, and so are messages.

**Test.** `test_state_that_packs_to_nothing_hides_no_other_rooms_flood` and `test_a_costly_floor_that_was_accepted_is_no_growth_and_hides_none` in `tests/budget/test_measured_floors.py`.
