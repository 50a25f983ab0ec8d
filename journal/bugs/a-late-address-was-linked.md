# A late request linked an email address that had been replaced

**Found by** [the table of all writes](../every-write-at-every-call.md).

**How it showed.** An admin's change of a member's addresses was held, and given up. A newer change was confirmed. The member then had both addresses, and either could reset the password.

**Cause.** A link began on the address's shard, which knows nothing of the account's newer changes.

**Fix.** Every change of links begins as one command on the account's shard, where the usual fence judges it. This waits for level 7.

**Options that lost.** Naming the claim as a value passed only if the client had repeated its request. Removing the link again afterwards leaves it there after a crash.

**Test.** `tests/requests/test_every_write.py`, which failed at that route.
