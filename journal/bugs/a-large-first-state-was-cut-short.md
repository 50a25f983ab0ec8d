# A fault cut a new room's large first state short

**Found by** a reader of [an earlier fix](half-made-room-keeps-alias.md), a model. A test then showed it.

**Cause.** A first state of over 50 events or 256 KiB takes several commits. If the request died between two, nothing knew the rest, or the invites.

**Fix.** The first commit stores the whole wish. The task that sends owed invites first adds whatever the room lacks, so it replaces no newer value.

**Option that lost.** One commit for all 500 events would hold the shard for as long.

**Test.** `tests/actions/test_interrupted_requests.py`, `test_a_large_first_state_outlives_its_request`.
