# Our `make_join` refused an allowed user whose leave had just arrived

**Found by** an independent tester of fixes, a model: `make_join_races_leave`. **Fixed.**

**How it showed.** 21 of 344 quick rejoins of a restricted room got a 403, when a proxy passed on the leave and the `make_join` together.

**Cause.** One shard call saw a member, who needs no authoriser. The next built the template after the leave, and refused it.

**Fix.** After a 403 the first question is asked again, and if its answer has changed the template is built anew, with the check of the allowed rooms. The script then got no refusal in 325.

**Cost.** One more shard call for a refused `make_join`.

**A leave between `make_join` and `send_join`** stayed open in 0.5.0, as the join is signed by then. A template now names an authoriser for a current member too, if they are in an allowed room. That costs a check of those rooms.

**Tests.** `tests/rooms/test_template_that_crosses_a_leave.py`, which was seen to fail without the fix, and the last in `tests/federation/test_handshake_checks.py`, which was an expected failure.
