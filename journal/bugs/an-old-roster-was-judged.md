# A command judged an old roster

`cluster/add_from_command_machine_cuts_history`, found by an independent tester of 0.6.0, a model.

**How it showed.** `cairn node add` on a machine without a node cost two fifths of the messages, with no question.

**Cause.** The question was a step of its own, and went by that machine's `cluster.json`.

**Fix.** `edit_roster` judges the roster that it has read from the log, and guards its commit on what was judged. See [the room on record](../consent-to-less-room.md).

**Test.** `test_nothing_is_cut_without_growth_or_consent` and `test_replacing_an_evicted_node_takes_a_consent_to_those_very_terms` in `tests/budget/test_consent.py`. In the second, every command starts from the founding roster.
