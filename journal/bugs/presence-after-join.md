# Another Cairn's users were offline after a join

**Found by** an independent tester of [the fix for stale presence](stale-presence.md), a model. For a rejoin it came with that fix. For a first join it is as old as presence.

**How it showed.** After we joined or rejoined a room, its users on another Cairn were offline until their presence changed, or for 20 minutes.

**Cause.** Presence was sent only when it changed or was repeated, and never to a server that had just joined.

**Fix.** When a server gets its first member in a room that carries presence, the room fetches its members' presence and sends ours to that server alone. That can arrive before the join is stored,
so the receiver keeps the presence of a user with whom it shares no room for five minutes, in 8 MiB of memory, and uses it if a room is then shared.

A later tester, a model, showed a user as online after a rejoin, who had gone offline while we were out. So who is offline is sent too.

**Cost.** For each new server in such a room, one call to its members' shards and at most 200 small EDUs. Like all presence they can be lost in a failover, and are then repeated within 20 minutes.

**Option that lost.** A durable EDU. It would be stale when it reached a server that had been away.

**Test.** `tests/federation/test_presence_at_a_join.py`, both cases seen to fail without the fix. `tests/federation/test_presence_after_a_rejoin.py` is the case that showed it.
