# A client with an expired token could not sign out

**Found by** an independent tester of clients, a model: `clients/expired_token_cannot_log_out`.

**How it showed.** `/logout` got a 401, so the device, its keys and its refresh token stayed, though the client had dropped its data.

**Cause.** Every endpoint refused an expired token.

**Fix.** `/logout` takes one, as Synapse does. A second tester, a model, found the twin: a token whose refresh's answer was lost. It too can sign out, until the new one is used. `/logout/all` does not, since an old token should not end other sessions.

**Test.** The last in `tests/conformance/test_refresh_tokens.py`, seen to fail without the fix.
