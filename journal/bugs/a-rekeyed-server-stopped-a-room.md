# A server that had replaced its key stopped a room

**Found by** a tester, a model: `rekeyed_server_stops_room`.

**How it showed.** A running Synapse had replaced its key before we joined. Its members' messages were never shown, and after its moderator changed the power levels, nor were anyone's.

**Cause.** The default notary had the old key, but had no say about a server that answers, so that it cannot sign as any server. The old member events stayed unverified, and later events rest on them.

**Fix.** For the state at our join, it is now asked about such a key too. Its answer becomes a key of that room alone, like one on a room's word: it proves that state and the history before it, and no request or later event (`Witnesses._ask_notaries`).

**What this trusts.** The notary and the server through which we join can together forge state from before our join. That server already chooses the state. The notary learns the names of such servers, and not of the room.

**What lost.** Believing the default notary in full, as Synapse does. It could then sign as any running server, with no accomplice.

**Test.** `test_the_default_notary_proves_a_dropped_key_only_for_a_join`.
