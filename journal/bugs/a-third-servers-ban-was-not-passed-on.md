# A third server's ban was not passed on

**Known as** `unannounced-changes-come-late`.

**Cause.** A server sends only its own events, and a Synapse tells a server outside the room of nothing but an inviter's kick. So its ban of an invitee, or its refusal of a knock, was found only by asking.

**Fix.** From level 8 a Cairn in the room sends that event to the user's server, and tries for over half an hour. A Cairn that gets it ends the knock or the invite, after asking the inviter's server if need be.

**Options that lost.** The outbound log would send the event to every server of the room, once for each Cairn there. A handshake's row would let other servers make rows that never end. Both reasoned.

**What is left.** An end that does not cite the invite or knock, as after a fork, is not believed outside the room, and is found by asking.

**The entry's other half is a limit.** A repeat of an invite whose decline is on its way invites a user who is invited already. The specification gives that a 200, and the decline then ends it. Stock Synapse does the same.

**Tests.** `tests/membership/test_ends_of_invites.py`, `test_limits_of_invites.py`, and the last in `test_silent_changes.py`.
