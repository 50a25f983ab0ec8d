# A late change of the budget undid a newer one

**Found by** [the table of all writes](../every-write-at-every-call.md).

**How it showed.** A `PUT` of the budget was held and given up. A larger budget was confirmed. The first then set the smaller size, which also counts as a consent to cut history.

**Cause.** It writes to the log, not to a shard, so no fence judged it. When its guard failed, it read the new terms and tried again.

**Fix.** It stops before each try if its client has left. The guard covers a try that is already on its way. A newer request for the size in force changed no guarded key at first, so each request now also writes a random one.

**Test.** `tests/requests/test_every_write.py`, which failed at that route.
