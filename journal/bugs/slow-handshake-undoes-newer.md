# A slow join or decline undid the member's later answer

**Found by** an independent tester of [the fix for hung-up clients](abandoned-write-at-start.md), a model. It is older than that fix.

**How it showed.** A proxy held `make_leave` until the client had hung up and accepted the invite. We then sent a leave on top of the join. The room's server had her out, and we had her in. A held join undid a decline likewise.

**Cause.** Nothing looked at the user's membership between the template's arrival and the sending of the event.

**Fix.** It is read again there. If it has become what was asked for, the handshake is done. If it has changed otherwise, the request gets a 429, so it goes on only if its client is still there to repeat it.

**Cost.** One read for each handshake, and a 429 for a join during which an invite arrives.

**Option that lost.** Giving a handshake up when its client leaves. A client that waits 30 s could then never decline the invite of a dead server, or join a large room.

**Test.** The last in `tests/federation/test_invites_that_go_stale.py`, seen to fail without the fix.

**Still open**, as `crossed-handshakes`, found by a second tester, a model. If the slow step is `send_leave` or `send_join`, the check has passed already. The two events are then siblings, and the room's server can resolve them to a leave while we have the member joined.
`tests/known_bugs/federation/test_slow_send_undoes_newer.py` shows it. No fix has been tried. A 429 for the second handshake needs a record of the member's event in flight: a leave's intent names no member, and does not end with its request.
It would also miss an event that lands after its request has timed out.
