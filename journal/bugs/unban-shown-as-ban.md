# An unban was shown as the old ban

**Found by** an independent tester of clients, a model, in sliding sync.

**How it showed.** Our last member of a remote room was banned, and then unbanned. When another of ours joined, both kinds of sync sent the first one the ban again. One who had only been invited got no member event at all.

**Cause.** A departure's member event was read from the timeline's state at its position. A change that comes with the state at a join has a position before the join's own, where the timeline still has the old state.

**Fix.** If it is the member's latest change, the event comes from the current state (`Stretch.end_at_departure`).

That left out devices that had not synced the ban (`unban_at_join_still_ban_in_whole_sync`, by an independent tester of fixes, a model). Their timeline ended on the ban, and a key that the timeline sets is left out of the state. Now such a timeline ends on the unban, within its limit. If the ban no longer fits, the unban is in the state.

**Option that lost.** Starting the timeline after the ban, as for a conflict's loser. The member's last messages would then be behind a gap.

**Cost.** One more lookup for a departure.

**Wrong guess.** That sliding sync mishandled any unban. Sixteen cases on one server were right, and so were three on two servers with another member of ours in the room.

**Not a bug.** No server sends an unban to one that has left the room, so until one of ours joins, the ban is the last that we know.

**Test.** `tests/federation/test_unban_while_away.py`, whose tests each failed without their fix. Both cover sliding sync too.
