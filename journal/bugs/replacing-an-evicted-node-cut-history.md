# Replacing an evicted node cut history

`cluster/replacing_evicted_node_cuts_history`, found by an independent tester of 0.6.0, a model.

**How it showed.** A third of the messages went, with no question.

**Cause.** That replacement is an addition, and only the commands `add` and `remove` asked.

**Fix.** The judgment is part of the edit, whichever command makes it. `replace` has `--yes`. See [the room on record](../consent-to-less-room.md).

**Test.** `test_replacing_an_evicted_node_takes_a_consent_to_those_very_terms` in `tests/budget/test_consent.py`.
