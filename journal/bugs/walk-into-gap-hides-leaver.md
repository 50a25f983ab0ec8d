# A late event hides what a departed member said in an open gap

**Still open**, as `hidden-in-gap`.

**Found by** an independent tester of the fixes, a model: `rooms/walk_into_gap_hides_leaver`.

**How it shows.** A server's catch-up cited messages that lay in a gap. Their sender had left since, and all twenty stayed hidden.

**Cause.** They are fetched as parents of a live event, and so soft-failed by the current state. When they move into the gap, only those that scrollback fetched are judged again.

**Tried and undone.** Judging again whatever moves into a gap, however it came, showed the messages. But a room that compacts then numbered its events differently from its twin that does not, and `tests/rooms/test_room_lag.py` failed too. Why was not traced.

**Test.** `tests/known_bugs/rooms/test_walk_into_gap_hides_leaver.py`.
