# A restore's gap was not marked in sync

**Found by** an independent tester of backups, a model: `backup/restore_gap_unmarked_in_sync`.

**How it showed.** A client that was back before anyone spoke got the next message with `limited` false.

**Cause.** That gap lies between two entries, and `_is_plain` looked only at the new entry's own cursor. A job marked it, so an early write could also pass it.

**Fix.** On a restored server `_is_plain` looks at the whole stretch since the previous entry. Both kinds of sync read the tails that it feeds. A room is marked before its first write.

**Cost.** One more read for each event in a followed room with gaps, on restored servers only.

**Test.** `tests/backup/test_what_a_restore_lost.py`.
