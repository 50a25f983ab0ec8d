# One held request made Synapse stop sending for ten minutes

**Found by** an independent tester, a model: `outside/held_claim_silences_synapse`.

**How it showed.** A shard worker was paused for 12 s, while a Synapse user claimed a key. That user's next message came 641 s after Cairn was ready again.

**Cause.** We hold a request for up to 50 s, as if every server waited 60. Synapse waits 10 s for keys, and one timeout, 429 or 5xx marks us as down for everything.

**Fix.** Any signed request from us ends that. A front sends one 2 s after a peer's request was refused, held for 9 s, or given up (`federation/waking.py`). The time counts because a proxy can hide a hang-up.

**Cost.** One request for each such server and front every 2 s at most. A failed request's signature may be unchecked, so a stranger can name whom we ask, as with a fetch of keys. At most 32 names whose keys we lack wait at once.

**Option that lost.** Refusing before the peer's timeout. A refusal silences it just as well.

**Not covered.** A request that never reached a front, as while the whole server is down. That server is woken by our next transaction to it.

**Tests.** `tests/federation/test_waking.py`.

**With it,** a peer's `Retry-After` is read, in seconds or as a date, and a 429 that is relayed to a client keeps the wait (`tests/federation/test_reaching_servers.py`).
