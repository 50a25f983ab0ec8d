# A join by handshake discarded our own acknowledged events

**Found by** two independent testers, both models: `rooms/rejoin_forgets_own_events`, `federation/join_drops_undelivered_events` and `federation/rejoin_before_leave_arrives`.

**How it showed.** Our last member set a topic, banned someone and left while the peer was behind. Someone then joined through that peer. The topic and the ban were gone, the member who had left was back, and a written-off peer never got those events.

**Cause.** The answer replaced our state and our extremities. The only guard waited 5 s, and only for the same user's leave.

**Fix.** While the outbound log or a debt still owes the resident this room, the join has it tried at once and waits, then tries another server, and then answers 429.
If the answer still has the member whose going ended our stay, it is taken beside our extremities, like any event across a gap. A join that then resolves to `leave` is refused.

**Option that lost.** Keeping every old extremity. After a long absence they are ancestors that we cannot walk to, and their stale state causes resets.

**Cost.** A join just after our last member left may wait 2 s for the sender's report. One through a peer that takes no transactions is put off until it does. An event of a third server that the resident lacks still leaves our state, until it is cited.

**Tests.** `tests/federation/test_joining_again.py` and `tests/rooms/test_importing_again.py`.
