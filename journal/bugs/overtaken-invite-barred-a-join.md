# An invite that its retry overtook barred the join

**Found by** an independent tester of fixes, a model: `overtaken_invite_bars_join`.

**How it showed.** An invite hung at the proxy of a Synapse that was in the room. Its retry succeeded, and then so did it. The invitee's join and decline got a 403 for duplicate auth events.

**Cause.** Each request had its own event. Synapse holds the one that it signed last to be the user's membership, while resolution prefers the later date, and its join cites both.

**Fix.** The invite's row keeps its event, and a retry with the same sender, content and auth events sends that again (`rooms/remote/sent_invites.py`). If the invitee's server is in the room, the row outlives a failure by two minutes. Any other invite of that user gets a 429 while a request is open. An invite is withdrawn only when its last request has failed. A `make_leave` for the user drops the event.

**Cost.** Up to 4 KiB a row. A retried invite can be dated five minutes back. After a front's death, a different invite waits 35 s.

**Option that lost.** A 429 for the retry too. It misses a first request that arrives after its timeout, which showed the same 403 on Synapse.

**Two wrong guesses,** each shown by a tester of the fix, a model.

- At first a declined event was sent again too. After a front had died in the handshake and the invitee had declined, the next invite got a 200 and was never shown.
- Then a server outside the room got a new event each time. A failed retry was withdrawn while the first request was open, which hid the invite. And a slow first request put a member of Synapse back from joined to invited.

If the decline never reaches us, the first case remains for 35 s: `tests/known_bugs/federation/test_unheard_decline_hides_the_next_invite.py`.

**Two more hidden invites,** found by a third tester of the fix, a model, on Synapse.

- A user declined while the invite's answer was slow. The room then took the invite, and the next was taken for its repeat and not sent. A declined invite's row now outlasts the handshake, and such an invite has no repeat.
- An invite straight after a failed one went out together with our withdrawal, which Synapse stored on top of it. The withdrawal now waits 2 to 6 s, and then for any open request. A fixed 3 s only moved the race: a fourth tester's client paused as long, and lost 10 of 12. An invite that begins within about 0.1 s of it can still meet it (`tests/known_bugs/federation/test_withdrawal_meets_an_invite.py`). A 429 just after a withdrawal should close that, and was not tried.

**Test.** `tests/federation/test_overtaken_handshakes.py`, seen to fail without the fix.

**Still open**, as `late-invites`: a request that has timed out can arrive after a different invite (`tests/known_bugs/federation/test_late_invite_bars_a_join.py`). No wait would be long enough to rule that out. A server outside the room is sent a withdrawal at once, so there a retry is a new event, and the late one shows as an invite again (`test_late_invite_shows_again.py` beside that test). That bars no join.

## Since 0.6.0

The mechanism above and its expected failures gave way to [one row for each handshake](../one-row-for-handshakes.md), with tests in `tests/membership/`. An invite or a withdrawal is settled before the next invite is made, so a late request is always a copy.
