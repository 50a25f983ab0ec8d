# A new room was confirmed before its last invite

**Found by** a developer, a model, in a rerun of `known/cutover_creates_room_twice`.

**How it showed.** At the reply, the room had 39 of its 40 slow invites, in four runs of four. The last came within 2 s.

**Cause.** After 10 s a task shares the invites with the request. The request skipped one that the task had begun, and replied.

**Fix.** It waits for those that it skipped, for as long as they keep going out.

**Wrong guess.** The fixed wait after a fault was blamed first. It now follows progress too, but that alone changed nothing.

**Still open,** as `first-invite-follows-reply`: the script still fails. A trace shows that the invite which is under way at the cutover counts as sent once we have signed it, while its handshake is retried later. Checking first whether another front has begun it did not help in three runs of four, and was dropped. The expected failure showed it in one run of three.

**Cost.** The reply can wait 50 s for an invite that the task cannot send.

**Test.** `tests/actions/test_waiting_for_first_invites.py`. All three cases fail without the fix.
