# A cut stored a thread's root once for each reply

**Found by** a tester, a model. It came with [the fix for threads' counts](a-redacted-reply-stayed-counted.md), and no release had it.

**How it showed.** A remote member sent 2,000 replies to a root whose "ID" had 20 kB. They packed to 3 MB. The next cut took a 30 MB server to 54 MB, a quiet room lost 72 of its 120 messages, and all sends stopped.

A second script froze a room of plain short replies on SQLite, since each left 86 of its 115 bytes behind.

**Cause.** A cut leaves a row for each dropped reply of a lasting thread, with the root's ID. The table was never packed, and the ID had no bound. Even a true ID cost several times what the packed reply had.

**Fix.** The table is sealed, so a long thread costs under ten bytes a reply. The cut packs the rows as it goes, they count against their room, and the horizon drops them as one range. A root that cannot be an event's ID gets no rows.
A thread that had a reply during the cut was walked a second time, with the room locked. It no longer is.

| Option | Verdict |
|---|---|
| Only a bound on the ID | A busy thread would still grow the disk at each cut |
| The root's number instead of its ID | The root may arrive later |
| A digest, with the ID in the bundle | Smaller for many threads at once, but a new field in a row that 0.6.0 reads |

**Cost.** A cut of a long thread writes to the vault. A state event that was a reply now loses its row at the horizon too, as messages do.

**Test.** `tests/budget/test_cuts_of_long_threads.py`.
