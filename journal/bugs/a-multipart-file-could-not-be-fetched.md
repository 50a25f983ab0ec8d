# Another server's file of type `multipart/*` could not be fetched

**Found by** an independent federation tester, a model: `federation/remote_multipart_file`.

**How it showed.** A saved web page got a 502.

**Cause.** aiohttp takes a part of such a type for a nested body.

**Fix.** Our reader takes every part as bytes. It overrides one private method of aiohttp, which has no option for this. A body that is cut off is still refused.

**Cost.** None. The old path and redirects do not parse parts.

**Test.** `tests/accounts/test_remote_media.py`, seen to fail without the fix.
