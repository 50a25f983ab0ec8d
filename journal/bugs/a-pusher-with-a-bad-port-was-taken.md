# A pusher with a malformed port was taken

**Found by** a tester, a model.

**How it showed.** `/pushers/set` gave a 200, and nothing was ever delivered.

**Cause.** Python checks a URL's port only when it is read.

**Fix.** It is read.

**Test.** `tests/client/test_pusher_urls.py`, seen to fail.
