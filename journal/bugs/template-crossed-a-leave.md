# Our `make_join` refused an allowed user whose leave had just arrived

**Found by** an independent tester of fixes, a model: `make_join_races_leave`. **Fixed within the request, and otherwise open**, as `restricted-rejoin`.

**How it showed.** 21 of 344 quick rejoins of a restricted room got a 403, when a proxy passed on the leave and the `make_join` together.

**Cause.** One shard call saw a member, who needs no authoriser. The next built the template after the leave, and refused it.

**Fix.** After a 403 the first question is asked again, and if its answer has changed the template is built anew, with the check of the allowed rooms. The script then got no refusal in 325.

**Cost.** One more shard call for a refused `make_join`.

**What stays.** A leave that arrives between `make_join` and `send_join`. The join is signed by then, with no authoriser. Cairn waits for its leave before it joins, and Synapse does not. Naming an authoriser for users who are still members might end that, but changes every such template, and was not tried.

**Tests.** `tests/rooms/test_template_that_crosses_a_leave.py`, which was seen to fail without the fix. The expected failure is `tests/known_bugs/federation/test_rejoin_crosses_its_leave.py`.
