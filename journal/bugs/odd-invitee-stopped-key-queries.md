# One malformed member stopped every key query

**Found by** an independent tester, a model: `odd_invitee_stops_key_queries`.

**How it showed.** A Synapse user invited an ID with a NUL. matrix-nio put it in every `/keys/query`, got a 400, and learned nobody's devices.

**Cause.** `by_server` refused the whole request for one ID.

**Fix.** Queries, claims and `/sendToDevice` leave such an ID out, like any unknown user.

**Options that lost, and what stays.** Hiding the member would give clients another state than the room's.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_malformed_user_id_costs_nobody_else_their_keys`.
