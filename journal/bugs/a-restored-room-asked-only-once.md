# A restored room asked its peers once, in one member's name

**Found by** an independent tester of backups, a model: `backup/restore_asks_for_one_member`.

**How it showed.** If that member had been banned since the backup, or the peer was away, the room stayed behind until someone else spoke.

**Cause.** The errand took the first member and the first answer, and ended on any error.

**Fix.** It asks up to five peers at once, in the names of up to 20 members. It is repeated for a day while none has answered or a tip is not stored.
A 401 counts as no answer, since peers may be unable to fetch our key until DNS has moved. These errands take turns apart from the others, so dead peers delay no device update.

**Cost.** More requests after a restore.

**What stays.** If all our members have left or been removed since the backup, we stay in the room. A peer shows a server with no member nothing, not even that leave:
`/event`, `/state_ids` and `/get_missing_events` all get a 403. Leaving on that word alone lost, as an ACL, a peer that has itself left and a liar give the same 403, and members
who were put out of a private room could not come back. [A guarded attempt](restored-into-a-room-we-had-left.md) was undone. The expected failure is `tests/known_bugs/backup/test_room_that_all_members_left_stays.py`.

**Test.** `tests/backup/test_what_a_restore_lost.py`.
