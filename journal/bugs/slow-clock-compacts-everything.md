# An owner whose clock was behind compacted a whole room

`core/slow_clock_compacts_everything`, found by an independent tester of the core, a model.

**How it showed.** With one node two hours behind, `cairn compact --older-than 1h` dropped every message of that node's rooms, even those seconds old.

**Cause.** A time limit that lay in the owner's future was taken for no limit.

**Fix.** The limit always applies. Its twins use [the shards' clocks](wrong-clock-expires-queues.md): the front's idea of "an hour ago", the arrival time of a new event, a room's own age limit, and the anchors' horizon.

**Test.** `test_an_owner_whose_clock_is_behind_keeps_to_the_age_limit` in `tests/cluster/test_wrong_clocks.py`.
