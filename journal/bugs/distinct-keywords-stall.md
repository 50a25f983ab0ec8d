# Keywords of all different characters still stalled a cluster

`review/distinct_keywords_stall`, found by an independent tester of these fixes, a model. The first fix missed it.

**How it showed.** 4,000 different characters cost a second an event, and others' sends took up to 65 s.

**Cause.** The matcher made a pass over the text for each different character.

**Fix.** One pass serves them all. A dotted capital I is also one letter again.

**Test.** `test_keywords_of_all_different_characters_cost_little` in `tests/protocol/test_bounded_patterns.py`.
