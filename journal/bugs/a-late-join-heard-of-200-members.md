# A late join was told of only 200 members' devices

**Found by** a reader of the code, a model.

**Cause.** The limit bounds what a hostile join costs, since the joining server chooses how late it looks. The rest were dropped.

**Fix.** The rest are stored as one row for the room and server. Each shard tells of 200 more every five seconds, taking servers in turn, so the bound is now a rate.

**Wrong guess.** The first version went on backwards from where it had stopped. A member's row moves up when the room announces them again, and its test missed members.

**Cost.** After a slow join of a large encrypted room, that server fetches each of our members' lists once, and the newest 200 twice.

**Test.** `tests/federation/test_late_join_hears_of_devices.py`.
