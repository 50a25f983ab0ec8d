# An invite to a space showed the rooms that are restricted to its members

**Found by** an independent tester, a model: `clients/invitee_sees_restricted_room`.

**How it showed.** The invitee could not join such a room, but `/hierarchy` gave its name and topic.

**Cause.** One check covered both the room and those that admit to it.

**Fix.** An invite counts only for the room itself. The room summary shares the check.

**Cost.** One more call for a restricted room.

**Test.** `tests/actions/test_repeats_and_refusals.py`.
