# A new display name marked every room as read

**Found by** an independent tester, a model: `clients/profile_change_reads_everything`.

**How it showed.** After a change of name, all of a user's counts and mentions were gone.

**Cause.** Any event of theirs counted as having read its thread, and a new name writes one in every room.

**Fix.** State events and redactions do not count, on shards or on fronts.

**Cost.** One more field in what shards push to fronts.

**Test.** `tests/client/test_unread_counts.py`.
