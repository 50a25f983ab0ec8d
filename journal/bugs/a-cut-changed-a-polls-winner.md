# A cut changed a poll's winner, and left messages past `--keep`

**Found by** a tester, a model, who used Element Web on a running server.

**How it showed.** A pinned poll that had ended 6 to 2 was shown as lost, 0 to 2, after a cut between the votes. In a quiet room with `--keep`, the last three messages could still be read by ID.

**Cause.** What a cut kept and what members were shown were two different sets. A spared message kept its edit and no other child, and any body that was held for other servers was served to clients.

**Fix.** Members are given just the spared messages, and a spared message keeps every child but thread replies and earlier edits. The children's index rows are stamped to outlast each cut, so they go by themselves once the parent is no longer spared. Where a vote is missing even so, because the poll has gone or 0.7.0 made the cut, `/relations` refuses to list references. `--keep` also empties the bodies that are held for servers.

**What lost.** A bound on each sender's votes, past which the poll would be dropped: any member could then remove a pinned message. With no bound, votes count as the room's floor, as state does.

**Cost.** Each cut rewrites a row for each vote and reaction that it keeps. A message that is pinned only after a cut has passed it stays compacted, even if its body is still held.

**Tests.** `tests/rooms/test_what_stays_behind_a_cut.py` and `tests/client/test_what_members_keep.py`.
