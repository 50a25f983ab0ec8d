# A device kept redacted text after its member's return to a room

**Found by** an independent tester, a model: `rejoin_keeps_redacted_text` and `sliding_leave_drops_owed_redactions`.

**How it showed.** A message was redacted while a member was out of the room, or while it was outside a sliding window and before they left. Their device went on syncing. After the rejoin it got neither the redaction nor a stand-in.

**Cause.** Owed redactions were counted from the token, which other rooms had moved on. Sliding sync also forgot what it owed for a room that was left.

**Fix.** If the member was out at the token, they count from the departure, or from the start if there has been another since. A sliding connection keeps what it owes for as long as the member has any membership of the room.

**Test.** `test_so_has_one_that_is_joined_again` in `tests/client/test_returning_room_has_its_redactions.py`.
