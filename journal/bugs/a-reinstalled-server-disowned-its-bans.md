# A reinstalled server disowned its own bans

**Found by** a tester, a model: `reinstalled_server_lifts_ban`.

**How it showed.** A moderator's server was set up afresh and rejoined a room, and then we joined. Its old ban and encryption event were dropped for good, though our notary had their key.

**Cause.** An unverified event counted as forged once its signer, being in the room, had neither it nor its key. An honest server with an empty database does that too. The default notary had not been asked, and a listed one's silence passed for a denial.

**Fix.** The event is dropped only if every notary has denied the key, and no other server that we ask holds it. The default notary [is now asked too](a-rekeyed-server-stopped-a-room.md).
A silent notary no longer settles any search for a key. The same mistake had refused pushed events as forged, and given requests a 401 for a 503.

**Cost.** A forged restriction in the answer to a join stays while a notary is down, or an accomplice holds the event. Events that were dropped are taken up again by `cairn key retry`.

**What is left.** With no notary's key and no third holder, a true event and the joined server's forgery look the same (`reinstalled-server-disowns-state`). Never dropping either would end that, and let that server's forgeries restrict the room until the operator acts.

**Tests.** The two about denials in `tests/federation/test_notaries.py`.

**Why no rule is right in both cases.** Take a true room, and a second in which the joined server made the same event under a key of its own, while its supposed signer never had that key.
In both, the signer denies the key and the event, no notary has the key, and no third server shows it.
Every answer that we can get is the same. So a rule either drops the true ban, or lets one server forge a ban in the name of a moderator who denies it.

**The verdict.** That proof needs every server to have been asked, and only five were. From level 8 all of the room's are. Stock Synapse drops the same ban, as the specification asks of an event whose signature cannot be checked (`tests/federation/test_forks_beside_synapse.py`). So this is a limit, and no longer listed as a bug.
