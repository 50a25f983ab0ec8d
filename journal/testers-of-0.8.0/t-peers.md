# Delivery to other servers, and servers that are away

The tester was a model. Each figure is one run on four cores of an overloaded machine, at level 8 unless it says otherwise. Synapse was 1.167.1, with its stock `rc_federation` where events were counted.

| Trial | Result |
|---|---|
| A renamed Synapse whose proxy gave 404s for 13 s, then a backlog of 400 | **339 lost.** None on 0.7.0, and none in two runs of [the fix](../bugs/a-proxys-404s-made-us-trust-a-fork.md) |
| Announcement rooms in which our only member stays, renames, leaves or is replaced during a Synapse's absence | **A ban was lost** in 4 of the first 4 runs of the four rooms, where it had crossed another state event. [Fixed](../bugs/a-fork-left-a-server-without-its-bridge.md): none in two runs, one with forced forks |
| The shard's worker killed twice between a bridge's pulls | No effect of its own |
| Random rooms with forks, in process, seeds 0 to 59 | **21 got no exact bridge.** None after the fix |
| 300 events to a server that serves nothing back | Other software: 2 s. One named Synapse: 9 s. A cut of 12 MB left under 1 kB of messages, and no copies |
| The same for other software whose questions hang or get a 429 | **47 after 75 s.** After the fix, all in 14 s |
| Three bursts of 300 at once to a real Synapse whose proxy hides every question | All stored, the last 75 to 97 s after they were sent |
| A burst of 300 and a cut, to a Synapse that runs a quarter of the time | None missing or out of order, at level 8 and at level 7 |
| The same, with every question hidden | **144 lost.** After [the fix](../bugs/a-cut-dropped-what-a-mute-synapse-lacked.md), none in two runs, with 6 and 7 places out of order |
| A pinned poll with 1,000 and 4,000 votes | All listed after a cut, which held no send for over 0.08 s. **A page of 50 cost 12 and 53 ms of CPU,** as it read the whole poll twice. Fixed |
| One member hangs 56 kB messages on a live thread's root, in a budget of 120 MB | The room froze at 87 MB. A quiet room kept its history, and took messages |
| Synapse paused, killed or behind 404s, or one of our three nodes killed, in a burst with cuts | 1,280 events: none missing or out of order |
| Three Synapses, `shares.outbound` of 0.0003, a node killed and another paused, with cuts, then 45 s of silence from all three | 2,340 deliveries: none missing or out of order. No node took over during the silence, and none of 453 transaction IDs had two bodies |
| 20 MB of to-device messages, then a room's message, in a first, a later and a sliding sync | All 400 came first, in order, in three replies |
| 27 older reproductions about delivery and absent servers, before these fixes | All behaved. So did eight that were run again after all but the last fix |

With that tiny share, cuts warned five times that absent servers would miss events, though nobody was away. Events that only await their question count as lacked.

Not tried: a node that really has no route out, and `--keep` beside a pinned poll.
