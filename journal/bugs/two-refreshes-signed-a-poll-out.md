# Two refreshes during one request gave it a hard logout

**Found by** a model, reading [the fix for lost answers to a refresh](lost-refresh-answer-signs-out.md).

**How it showed.** A long poll that was open over two refreshes got `soft_logout: false`, which tells its client to destroy its encryption keys.

**Cause.** A device remembers only the tokens of its last refresh, and a forgotten one looked signed out.

**Fix.** If the request's device is still there and has refreshed, the request gets a soft logout.

**Cost.** One more read for a request that is refused. A new request with a token that is two refreshes old still gets a hard logout, as nothing ties it to a device.

**Test.** `tests/accounts/test_requests_across_refreshes.py`, seen to fail without the fix. It calls the authenticator directly: the case was not run on a real server.
