# A shutdown left the invites of a room with no member

**Found by** a reader of the manual, a model (K16).

**How it showed.** The job said `complete`, and invitees still saw the room.

**Cause.** Invitees were taken from the room's state, which counts only while we are joined, and which we lack for a room that we never joined.

**Fix.** The job also asks every account. That is one read for each member, and waits for level 7.

**Test.** `tests/moderation/test_shutdown_with_no_member.py`. Both cases failed without the fix.
