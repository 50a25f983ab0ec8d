# Under a dead admin, a key that the join had missed was never taken

**Found by** an independent tester of the fixes, a model: `rooms/dead_admin_blocks_late_key`. It came with [the limits on vouched keys](vouched-keys-forge-live-events.md).

**How it showed.** A moderator's ban and topic stayed out of the state, though every living server offered the key.

**Cause.** After the join a key needs the word of the highest rank, and that counted dead servers and our own.

**Fix.** `Witnesses._leaders` passes over our own server, and those that are gone: they have [been silent for a day](briefly-absent-server-loses-its-say.md), and have no key that is still valid. So a short outage gives nobody else their say.
With no moderator left, the key's backers must outnumber the other witnesses, and those that are merely away count against it.

**Cost.** Each later search asks the leading servers for their keys. An admin's server that dies after our join keeps its say until its keys run out, for at most a week.
With no moderator left, a member with several servers can have a dead server's events accepted, if they were in the state at our join.

**Twin.** A comparison with a peer still takes keys only from the very highest rank, since there the peer also chooses the events.

**Test.** `test_a_dead_admin_does_not_keep_a_later_key_out` in `tests/federation/test_keys_from_the_room.py`.
