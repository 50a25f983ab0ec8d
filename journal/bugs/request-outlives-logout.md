# A request whose body came after a logout was carried out

**Found by** an independent tester, a model: `access/revoked_token_finishes_request`.

**How it showed.** A request's head was sent, its token revoked, and its body sent 10 s later. It made a new admin.

**Cause.** The token was checked once, before the body was read.

**Fix.** The request keeps its session, which is checked again when the body or an upload is complete. An admin's request also needs the flag still.

**Cost.** A look-up in memory. If the front's lease has lapsed, the request waits for the user's shard. A device that refreshes its token stores one more hash.

**What lost.** Checking the token itself again would sign out a client that refreshes while it has a request open. So the shard remembers the token that the last refresh replaced, for open requests only.

**Test.** `tests/accounts/test_signed_out_is_signed_out.py`.
