# One invite to a dead server closed registration after a restore

**Found by** a tester, a model, from a cost that [an earlier fix](restore-ignored-an-invited-server.md) had recorded.

**How it showed.** After `cairn user reopen-registration`, every registration got a 429 for an hour.

**Cause.** Registration waits for rooms that are catching up, as they may show lost names. A room whose only other server was merely invited counted like one with a member there.

**Fix.** Such a room counts only until its first question has failed. If that server answers later and shows a name that was taken meanwhile, [the lock](a-restore-freed-members-names.md) covers it, as it does for any room that the backup lacks.

**The option that lost.** Not counting such rooms at all: a server that is up answers within a second, and a refusal is kinder than a lock.

**Test.** In `tests/backup/test_invites_accepted_since_the_backup.py`. It failed without the fix.
