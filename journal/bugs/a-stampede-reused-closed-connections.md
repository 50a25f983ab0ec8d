# The stampede's askers used connections that the server had closed

**Found by** one run of `stampede --size full`, and listed as `stampede-resets-connections`. The fault was the simulator's.

**How it showed.** 14 of 6,400 reads had their connections reset. The three that the report names were each a `backfill`, the first kind of read in a wave.

**Cause.** The first wave ended after 33.6 s, and the second began when the compaction ended, at 187.7 s. Cairn closes a connection that has been idle for 150 s, in a sweep every 5 s. So the last askers' connections were closed just as they asked again, and askers run at the lowest priority, so they notice a close late. In earlier runs the compaction had ended within two minutes.

To check that, 800 connections to a real server were used again after 100 to 160 s, by a client that was short of CPU. None of the 667 below 150 s failed, and 4 of the 133 above were reset with the same error.

**Fix.** No HTTP server can prevent a request from crossing its close. Clients give up an idle connection sooner, and Synapse and Cairn both do so after 120 s. The simulator's client kept them for ever, and now does as they do. The scenario's checks are the same: any reset is still a wrong answer.

| Option | Verdict |
|---|---|
| Retry a read on a reused connection, as browsers do | It would hide true resets |
| A longer patience in the server | It only moves the moment |

**Cost.** In a run whose compaction is slow, the second wave now pays for new handshakes, as real servers would.

**Test.** `tests/sim/test_sim_idle_connections.py`.
