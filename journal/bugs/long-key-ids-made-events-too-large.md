# Long key IDs made the largest events too large

**Found by** an independent tester of these fixes, a model: `review/long_key_id_wedges_room` and `long_key_id_old_state`. It came with [another fix](a-restore-took-our-later-key-for-a-forgery.md), and was never released.

**How it showed.** After a rotation or a restore, Synapse refused a message of the largest size, and then everything after it in that room. Nor could it join a room with a state event of that size.

**Cause.** The new IDs used all the room that an event leaves for its signature, and Synapse measures an event with an `unsigned` field added. An event that had come back from a peer also kept our earlier signature beside the new one.

**Fix.** Each rotated key is also published under a short ID, as long as those of 0.4.0, which signs events within about 100 bytes of the largest size. An event is served with one signature of ours.

**Cost.** Two entries for each key, so a server's keys are now kept up to 128.

**What stays** (`review/large_state_under_lost_key`). After a restore, a lost key's short ID is known only once its long one has been met, or is listed in `federation.old_keys`. The band was 1 KiB at first.
Asking peers for our own keys would close it, and was not built. The expected failure is `tests/known_bugs/backup/test_largest_event_under_lost_key.py`.

**An option that lost.** More room in new events: stored ones are signed with the newest key too.

**Test.** `tests/federation/test_signing_the_largest_event.py`, seen to fail without the fix.
