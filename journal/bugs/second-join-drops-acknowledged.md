# A repeated join deleted acknowledged events that it did not descend from

**Found by** an independent tester of the fixes, a model: `rooms/second_join_drops_acknowledged`. It came with [dropping an earlier join's events](retried-join-scrambles-timeline.md).

**How it showed.** A lagging server sent a message and a topic during the second join, and got a 200. Neither was ever shown.

**Cause.** Whatever was less deep than the join was taken for its ancestor.

**Fix.** `services/membership/front/join_ancestors.py` reads the resident's history back to the least deep waiting event. Only proven ancestors are dropped.

**Cost.** Up to 15 s, and only for a join with such events waiting. What the resident does not show in that time is kept, and then follows the join in the timeline.

**Test.** `test_a_join_keeps_what_was_sent_meanwhile_unless_it_descends_from_that` in `tests/federation/test_joining_again.py`. The test of the earlier fix now passes the ancestors in.
