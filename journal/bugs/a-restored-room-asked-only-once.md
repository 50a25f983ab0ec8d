# A restored room asked its peers once, in one member's name

**Found by** an independent tester of backups, a model: `backup/restore_asks_for_one_member`.

**How it showed.** If that member had been banned since the backup, or the peer was away, the room stayed behind until someone else spoke.

**Cause.** The errand took the first member and the first answer, and ended on any error.

**Fix.** It asks up to five peers at once, in the names of up to 20 members. It is repeated for a day while none has answered or a tip is not stored.
A 401 counts as no answer, since peers may be unable to fetch our key until DNS has moved. These errands take turns apart from the others, so dead peers delay no device update.

**Cost.** More requests after a restore.

A room that all our members have left since the backup is [a case of its own](restored-into-a-room-we-had-left.md).

**Test.** `tests/backup/test_what_a_restore_lost.py`.
