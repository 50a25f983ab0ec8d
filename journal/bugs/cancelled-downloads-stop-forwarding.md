# Cancelled downloads stopped all forwarding

Found by a tester, a model. After 4,100 downloads through the old cluster were cancelled, another member's send waited 93 s.

**Cause.** The far end was never told that a reader had gone, and at 4,096 streams it refused every request.

**Fix.** Closing a forwarded reply drops its stream, by the message that already broke off an upload, which 0.6.0 ignores. Streams count against their party in a class of memory, so a full class costs only the heaviest party a stream.

**Test.** `tests/overload/test_cancelled_forwarded_downloads.py`.
