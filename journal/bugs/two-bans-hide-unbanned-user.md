# A user who was banned twice and then unbanned stayed unheard in a gap

**Found by** an independent tester of the fixes, a model: `rooms/two_bans_hide_unbanned_user`. It came with this round's rule that a peer's state excuses no ban.

**How it showed.** Two moderators banned a user at once, and he was unbanned. His rejoin and messages fell in a gap, and scrollback hid them.

**Cause.** The way back in had to cite our ban. An unban cites only the ban that won.

**Fix.** `latecomers.ignores_removal` also takes an unban that our ban does not descend from, if our own state allows it. The two states are then resolved. Only banned users' events pay for it.

**Twin.** Our ban can also [lose its force inside the gap](walk-into-gap-hides-leaver.md).

**Test.** `test_an_unban_need_not_cite_our_own_ban` in `tests/rooms/test_bans_hold_across_gaps.py`.
