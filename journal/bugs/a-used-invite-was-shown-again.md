# An invite was shown after its member had joined and left

**Found by** an independent tester, a model, who saw it twice in a run with kills. It needs only late transactions.

**Cause.** An invite that our copy has yet to judge is handed to its member when our last member leaves. Nothing checked whether they had joined meanwhile.

**Fix.** It is dropped if the member has a join that cites it, or that was made after it came.

**Test.** `test_an_invite_that_was_used_up_before_the_room_had_it_is_not_shown` in `tests/membership/test_outdated_copies.py`, which failed without the fix.
