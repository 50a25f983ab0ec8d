# After `cairn key replace-secrets`, a continuous backup neither saved nor ended

**Found by** an independent tester, a model: `backup/follow_stops_after_new_secrets`.

**How it showed.** It logged TLS errors for ever, and a restore undid a later change of password.

**Cause.** A process looked at its key files again only if the roster spoke of a removal.

**Fix.** A command always looks. A node still need not, as it is stopped for the replacement.

**Options that lost.** Exiting after a lasting failure would end a backup that only waits for a stopped cluster.

**Test.** `replace_the_secrets` in `tests/backup/test_confirmed_means_restorable.py`, which failed without the fix.
