# One server's 404 hid that another was only away

**Found by** an independent tester of clients, a model: `join_404_hides_outage`.

**How it showed.** A join named the room's server, which was away for a moment, and then one that had left. It got a final 404.

**Cause.** The last server's failure was the answer.

**Fix.** A 5xx or a 429 from any server outranks a 404, for knocks too (`_weight` in `services/federation/membership.py`).

**Cost.** A room that is really gone gives a 502 if the request also names a dead server.

**Test.** `test_a_404_does_not_hide_that_the_rooms_server_is_away` in `tests/federation/test_unfinished_joins.py`, which failed without the fix. The tester's script now passes.
