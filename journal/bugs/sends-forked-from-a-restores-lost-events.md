# Early sends forked from the events that a restore had lost

**Found by** an independent tester of backups, a model: `backup/k54_restore_forks_own_events`.

**How it showed.** A client retried a send while the restored server started. On Synapse that event and our lost one had the same parent.

**Cause.** Catching up was only queued, and nothing held the room's sends.

**Fix.** Whoever first takes a room's lock after a restore marks it (`rooms/write/after_restore.py`, tables 236 and 237). A shared room then answers our members'
events with a 429 until the peers' tips are stored, for at most a minute. Leaving is exempt, as catching up may itself cause it, and so are templates for peers, or two restored servers would wait for each other.

**Cost.** Up to a minute without sends in shared rooms, after which a room whose peers are away can still fork. A row for each room.

**Beside the running server** (the find's `--beside`), a restored one is [refused by its peers](a-restore-revived-a-retired-key.md).

**Test.** `tests/backup/test_what_a_restore_lost.py`.
