# `/context` of a pinned message had the cut's notice twice

**Fixed.** Found by a tester's checker, written by a model.

**The cause.** Both walks start behind the cut, so each chunk got the notice, under one ID.

**The fix.** Only `events_after` has it, since that is where the pinned message would otherwise seem to touch the kept ones.

**Test.** `test_the_context_of_a_pinned_message_has_one_notice_of_the_cut` in `tests/client/test_what_members_keep.py`.
