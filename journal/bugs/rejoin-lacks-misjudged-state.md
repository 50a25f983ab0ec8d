# A later join left out the state events that a false state had rejected

**Found by** an independent tester of the fixes, a model: `rooms/rejoin_lacks_misjudged_state`.

**How it showed.** A peer's false state made us reject a moderator's encryption event and ban. After we left and joined again, the room still lacked both, for good.

**Cause.** A rejected event is stored as a message, which no state can name, and a join's answer took the stored verdict.

**Fix.** During an import, `restating.reinstate` judges a rejected state event of the answer by its auth events, like the answer's others, and stores it as state. It costs one check for each.

**Twin.** A state across a gap still omits such an event, until the earlier gap closes. There any member's server chooses what is named.

**Test.** `test_an_answer_brings_in_what_a_false_state_had_rejected` in `tests/rooms/test_importing_again.py`. `test_gaps_end_as_the_whole_graph.py` no longer avoids such joins.
