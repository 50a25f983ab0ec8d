# A sliding list of invites never heard which was withdrawn

**Found by** an independent tester, a model: `invite_list_never_hears_of_withdrawal`.

**How it showed.** Only the list's `count` fell.

**Cause.** `is_invite` went by the present membership, so the room left the list before its leave was sent.

**Fix.** An ended invite that was in view stays in view, outside the list's ranges and count.

**Options that lost, and what stays.** Keeping it only until it is told needs more stored state for each connection. The first fix kept it in the list, where declined invites filled the window, as a tester found (`declined_invites_hide_pending`).

**Test.** `tests/client/test_what_a_device_is_owed.py`, `test_a_list_of_invites_hears_which_was_withdrawn`.
