# An invite that its retry overtook barred the join

**Found by** an independent tester of fixes, a model: `overtaken_invite_bars_join`.

**How it showed.** An invite hung at the proxy of a Synapse that was in the room. Its retry succeeded, and then so did it. The invitee's join and decline got a 403 for duplicate auth events.

**Cause.** Each request had its own event. Synapse holds the one that it signed last to be the user's membership, while resolution prefers the later date, and its join cites both.

**Fix.** The invite's row keeps its event, and a retry with the same sender, content and auth events sends that again (`rooms/remote/sent_invites.py`). The row outlives a failure by two minutes. Any other invite of that user gets a 429 while a request is open. All this is only for a server that is in the room.

**Cost.** Up to 4 KiB a row. A retried invite can be dated five minutes back. After a front's death, a different invite waits 35 s.

**Option that lost.** A 429 for the retry too. It misses a first request that arrives after its timeout, which showed the same 403 on Synapse.

**A wrong guess.** At first a server outside the room was sent the same event too. A tester of the fix, a model, killed a front in the handshake and had the invitee decline. The next invite got a 200 and was never shown, as that server had already ended the event. So there each request has its own event again.

**Test.** `tests/federation/test_overtaken_handshakes.py`, seen to fail without the fix.

**Still open**, as `late-invites`: a request that has timed out can arrive after a different invite (`tests/known_bugs/federation/test_late_invite_bars_a_join.py`). No wait would be long enough to rule that out. A server outside the room is sent a withdrawal at once, so there a retry is a new event, and the late one shows as an invite again (`test_late_invite_shows_again.py` beside that test). That bars no join.
