# A slow join or decline undid the member's later answer

**Found by** an independent tester of [the fix for hung-up clients](abandoned-write-at-start.md), a model. It is older than that fix.

**How it showed.** A proxy held `make_leave` until the client had hung up and accepted the invite. We then sent a leave on top of the join. The room's server had her out, and we had her in. A held join undid a decline likewise.

**Cause.** Nothing looked at the user's membership between the template's arrival and the sending of the event.

**Fix.** It is read again there. If it has become what was asked for, the handshake is done. If it has changed otherwise, the request gets a 429, so it goes on only if its client is still there to repeat it.

**Cost.** One read for each handshake, and a 429 for a join during which an invite arrives.

**Option that lost.** Giving a handshake up when its client leaves. A client that waits 30 s could then never decline the invite of a dead server, or join a large room.

**Test.** The last in `tests/federation/test_invites_that_go_stale.py`, seen to fail without the fix.

## If the slow step is the sending

**Found by** a second tester, a model: `slow_send_undoes_newer`, with Cairn and with Synapse as the room's server.

**Cause.** The check above had passed already. The leave and the join were siblings, and the room's server resolved them to a leave while we had the member joined.

**Fix.** The room's join lock names its user, whose decline gets a 429 while it is held. A decline is kept for ten minutes (`rooms/remote/sent_declines.py`). Under the lock, a join sends an unconfirmed one again and then asks for a new template, so the held request is a duplicate when it lands. A new invite or a refusal of the leave lets the join go on.

**Cost.** A table. A member who declined cannot take that back by joining, though the room's server had not heard yet. A hung server delays a decline by five minutes. An answer with a room's state now has an hour in all, or a server that trickles it would bar the decline for good.

**Option that lost.** A 429 for the join while the decline's request is open. It misses a request that arrives after its timeout.

**Test.** `tests/federation/test_overtaken_handshakes.py`, seen to fail without the fix.

**Still open**, as `crossed-handshakes`. If another member of ours joins in between, the join is a local event, with no handshake to send the decline first: `tests/known_bugs/federation/test_slow_send_undoes_newer.py`. Refusing that join for ten minutes would bar it after every lost decline. By reading, a decline that is held for over ten minutes does the same.
So does one in a room of version 1 after a new invite, as seen with Cairn and Synapse: that version resolves without dates. Sending the decline again there could use up the new invite.
Those two cases are `test_decline_lands_after_ten_minutes.py` and `test_decline_lands_after_a_new_invite.py`, beside the first.

## Since 0.6.0

The mechanism above and its expected failures gave way to [one row for each handshake](../one-row-for-handshakes.md), with tests in `tests/membership/`. A decline is settled before any join of that member is signed, local joins included.
