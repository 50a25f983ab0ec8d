# Updates of keys kept every message from a healthy server

**Found by** an independent tester of [the fix for late updates](late-device-update.md), a model. It came with that fix, and was never released.

**How it showed.** Three members renamed a device once a second, and a peer took 0.4 s for a transaction. Another member's message was not sent until they stopped, 75 s later.

**Cause.** An update travels alone and EDUs went first, so nothing else left while an update was at the head of the queue. And the queue grew for as long as updates came faster than round trips.

**Fix.** Events, receipts and typing that were queued before the first update go before it. An update that has waited 5 s is skipped if a newer one for that member is queued, as for a server that is away.
None is skipped when the newest is a sign-out, since the fetch that follows a skip [could hide that](last-sign-out-unannounced.md). The message then took 1.2 s.

**Cost.** A server that lags fetches those members' device lists, and is open to `late-identity-update` like one that is away. A message can still wait one round trip for each member with an update ahead of it.

**Test.** The last two in `tests/federation/test_late_copies_of_key_updates.py`, seen to fail without the fix.
