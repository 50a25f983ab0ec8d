# A sliding list of invites never heard which was withdrawn

**Found by** an independent tester, a model: `invite_list_never_hears_of_withdrawal`.

**How it showed.** Only the list's `count` fell.

**Cause.** `is_invite` went by the present membership, so the room left the list before its leave was sent.

**Fix.** An ended invite stays in the lists of connections that began before, and in their counts, as a room that was left does.

**Options that lost, and what stays.** Keeping it only until it is told needs more stored state for each connection.

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_list_of_invites_hears_which_was_withdrawn`.
