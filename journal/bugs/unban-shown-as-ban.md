# An unban was shown as the old ban

**Found by** an independent tester of clients, a model, in sliding sync.

**How it showed.** Our last member of a remote room was banned, and then unbanned. When another of ours joined, both kinds of sync sent the first one the ban again. One who had only been invited got no member event at all.

**Cause.** A departure's member event was read from the timeline's state at its position. A change that comes with the state at a join has a position before the join's own, where the timeline still has the old state.

**Fix.** If it is the member's latest change, the event comes from the current state (`Stretch.end_at_departure`).

**Cost.** None.

**Wrong guess.** That sliding sync mishandled any unban. Sixteen cases on one server were right, and so were three on two servers with another member of ours in the room.

**Not a bug.** No server sends an unban to one that has left the room, so until one of ours joins, the ban is the last that we know.

**Test.** `tests/federation/test_unban_while_away.py`, which failed without the fix.
