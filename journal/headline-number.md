# What the headline number counts

**Problem.** One figure has to say whether Cairn is fast enough for a 60,000-member cooperative, and
has to be fair to Synapse. The first draft counted acknowledged events a second.

**How we knew it was wrong.** In the trials before the first line of code, an unpaced Synapse
acknowledged 154 events/s while its clients saw 14. It answers `/send` after the signature check and
discards a room's queue once 100 events wait there. An acknowledgement proves nothing.

| Option | For | Against |
|---|---|---|
| Acknowledged events/s | Trivial to measure | Off by a factor of 11 on Synapse (measured) |
| Readable events/s, with limits on reply, `/sync` and outbound delivery | What members notice | Needs a simulator that checks every answer |
| A single large ingest rate, 20,000/s | Looks good | Public reports call 40 events/s a large server. Real load is syncs, EDUs and fan-out |

**Choice.** Readable events under latency limits, on `everyday`, which has the syncs, EDUs and
fan-out. Pure ingest survives as the secondary `bulk` workload, and the growth target is stated in
syncing devices.

**What building it taught.** The definition decided the architecture. One event means about twenty
`/sync` replies, so at 2,000 events/s a cluster answers 40,000 long-polls a second. No design that
asks a shard for each of them fits 48 cores, which is why fronts answer from pushed, leased copies
(see [leased-pushes.md](leased-pushes.md)).
