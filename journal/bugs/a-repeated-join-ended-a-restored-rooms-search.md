# A restored room never asked a server that had sent its join again

**Found by** CI, in a test that failed once.

**How it showed.** A server joined after the backup. The restored room never got the message that had followed that join.

**Cause.** The room skipped every server that it knew, as if the catch-up had asked them. That server's [roll call](../roll-calls.md) had sent its join first, and nothing after it.

**Fix.** A known server is skipped only while the catch-up is still running.

**Test.** `test_so_it_does_if_that_server_first_sends_its_join_again` in `tests/backup/test_servers_that_joined_since_the_backup.py` forces that order, and failed without the fix.
