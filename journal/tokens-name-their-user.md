# Access tokens name their user

**Problem.** Every client request starts with a token check, and a logout must hold on every front
once it is acknowledged. A token that is only a random string would be sharded by its own hash,
apart from its user, so a login, a logout or a password change would each span shards.

| Option | Verdict |
|---|---|
| Random tokens, on the shard of their hash | "Sign out everywhere" becomes a write on many shards, with a window in which half is done. Reasoned |
| Signed tokens that a front checks alone | No call, but no revocation without a list that every front must follow. Reasoned |
| The token names its user; ask that shard each time | Right. 348 and 402 µs of server CPU a request, in two runs |
| The token names its user; the front follows that user's sessions | Right. 251 and 214 µs |

A request with no token cost 251 and 173 µs, so the cached check is lost in the noise. Each figure is
10,000 requests, 32 at a time, to one node with two fronts and two shard workers, on a 32-core EPYC
with a load average near 90. Asking each time was not built as such: `GET /devices/{id}`, which is
a cached check and one small read, stood in for it against `GET /account/whoami`.

**Choice.** The last. It also keeps requests that need nothing else from the user's shard
from queueing behind that shard's commits. The price is that a token shows its username, and that a
made-up token makes a front follow a made-up user. Such entries are the first to be dropped.

## Interactive authentication has no state

Every flow has one stage, so the request that passes it can do the work, on any front. That leaves one
catch: the specification's sessions let a client send the username and password in its first request
only. With no state, the second would have registered a random name with no password. So a
registration's session ID is that first request, encrypted with a key derived from the signing key.
Nonces and OpenID tokens are sealed the same way, each with its purpose inside. Anonymous callers
therefore cause no write until they have proved something.
