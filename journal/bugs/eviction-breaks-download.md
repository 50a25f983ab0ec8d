# Eviction broke off a download

Found by a tester, a model. A remote file of 45 MiB, read over 110 s, ended after about 30 MiB.

**Cause.** A shard trims its cache to its own part after a minute, so that others can borrow the space. Nothing tells it of a download.

**Fix.** A download whose blob is gone fetches the file again, and goes on if the digest and size are the same.

**Option that lost.** A lease on the file would let one slow reader keep the borrowed space, and so refuse everybody's large files.

**A second bug.** The first try still failed: the new fetch timed out at once. If a reader is pausing when an answer ends, aiohttp 3.14 starts its timer of silence again on the idle connection. A minute later that spoils the connection's next request, of any kind. `federation/web.py` now ends the limit with the answer. I had first guessed that the space was not free yet.

**Tests.** `tests/overload/test_eviction_during_a_download.py`, `tests/federation/test_connection_after_a_download.py`.
