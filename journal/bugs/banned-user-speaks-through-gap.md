# A message written after its sender's ban was shown, if an older gap was open

**Found by** an independent access tester, a model, from known bug K50: `access/k50_banned_user_speaks_through_gap`.

**How it showed.** The message named an old parent, and came by scrollback into a gap from after the ban. It was judged by the state before an earlier gap, which its depth fitted.

**Cause.** Its sender chooses the depth.

**Fix.** That second chance is only for a sender who has left of their own accord. Anyone else's event is soft-failed, and is shown once scrollback proves that it lies in the earlier gap (`latecomers.pardon_moved`).

**Cost.** Old messages of someone who has since been put out or silenced can stay hidden until that earlier gap is filled. Someone who left by choice can still have a message shown this way.

**Test.** `test_an_earlier_gap_excuses_only_what_proves_to_lie_in_it` in `tests/rooms/test_bans_hold_across_gaps.py`.
