# A message written after its sender's ban was shown, if an older gap was open

**Found by** an independent access tester, a model, from known bug K50: `access/k50_banned_user_speaks_through_gap`.

**How it showed.** The message named an old parent, and came by scrollback into a gap from after the ban. It was judged by the state before an earlier gap, which its depth fitted.

**Cause.** Its sender chooses the depth.

**Fix.** That second chance is only for a sender who has left of their own accord. Anyone else's event is soft-failed, and is shown once scrollback proves that it lies in the earlier gap (`latecomers.pardon_moved`).

**Cost.** Old messages of someone who has since been put out or silenced can stay hidden until that earlier gap is filled.

**Someone who had left by choice** could still have a message shown this way, also in a room that they could not enter again, or where they had been muted before they left. From level 7 the second chance is only for a sender who could rejoin and send that event anyway, and so gains nothing. In a closed room, a leaver's old message that a later gap leads to now waits until the earlier gap is filled as far as that message.
Removing the second chance altogether lost: in a public room it would hide honest messages behind gaps that never close, and protect nothing.

**Test.** `test_an_earlier_gap_excuses_only_what_proves_to_lie_in_it` and the test after it, in `tests/rooms/test_bans_hold_across_gaps.py`.
