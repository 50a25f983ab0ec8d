# One signer: sign after commit

**Problem.** After a failover or a move, two processes may each believe that they speak for the
server. If both sign, remote servers keep both events for ever.

| Option | Verdict (reasoned, not run) |
|---|---|
| A time-limited lease on the key | A process frozen between checking the lease and signing wakes and signs |
| The owner signs after its commit, and stores the signature in a second write | Safe, but doubles the log writes of a local event, and puts the key in every process |
| Commit unsigned. Fronts sign whatever they serve or send | Safe with no clock, and one write |

**Choice.** The last. An event's ID does not cover its signature, and Ed25519 is deterministic, so
signing late and repeatedly gives the same bytes. A shard releases nothing before its commit, so a
front cannot obtain an uncommitted event to sign. The rule holds by construction, with no check to
forget.

**What fell out.** Our own events are stored without their 64-byte signature, more than half of a
packed message. Clients never see signatures, so an event in a room with no remote member is never
signed at all. Shard workers never read the key.

**The price.** Serving one of our events costs a signature, 34 to 40 µs, each time. That matters
only in a `/send_join` for a room with very many local members.

**Sends during a cutover** are held, not refused. Synapse retried a refused transaction after 4, 21
and 102 s in the trials, but waits 60 s for one that is held. The same reasoning set the patience of
every internal call at 50 s.
