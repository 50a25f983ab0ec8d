# A late upload brought back a deleted file

**Found by** [the table of all writes](../every-write-at-every-call.md).

**How it showed.** An upload to a reserved ID was held on its way. The client repeated it, and an admin deleted the file. The held upload then stored it again.

**Cause.** The reservation was checked before the first chunk, and not with the last.

**Fix.** The last chunk needs the reservation still to be there.

**Test.** `tests/requests/test_every_write.py`, which failed at that route.
