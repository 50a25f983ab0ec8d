# The exchange, and the ledger's native intake

A model that wrote neither read their C, and ran them with ticks forced and with rounds going through the exchange. It found no fault in either, and changed only the manual.
Most runs are `python -m sim.promises local --no-write-off`, with some faults of the tester's own. No run broke a promise about saved data, state, timelines or freshness.

| Seed | Nodes | Faults | Events | Verdict |
|---|---|---|---|---|
| 9101 | 5 | 14 kills and pauses of one to all exchanges. Three times, a stuttering exchange and then two other nodes killed | 15,124 | **Failed:** 3 waits, and 481 deliveries |
| 9102 | 5 | Port 7407 deaf, lossy, reset at random and shut. Port 7408 shut. Three power cuts of all, after lossy links | 11,571 | **Failed:** 7 waits, and 29 deliveries |
| 9103 | 5 and 5 | A move, with a minority killed in the copy and in the cutover. Healthy after 44 s and 42 s, of 60 | 6,502 | Passed |
| 9104 | 3 | From 0.7.0 one node at a time, back, up again, finalized, and all killed. Six shards | 5,362 | Passed |
| 9106 | 3 | The tick changed between none, 4, 8 and 50 ms every 0.7 s. 14 kills and pauses of exchanges, and all nodes killed | 3,794 | Passed |
| 9108 | 3 | A full disk, a slow link, a node that cannot send, a power cut of one, and a replacement. Six shards | 2,976 | Passed |

## The two failures

Both ran at once on four cores, which they filled. Requests waited 5 s and 8 s before the first fault. One remote server of three fell up to 269 s behind.
Every event that it never got was in a room of which Cairn had warned, "Absent servers will not be sent the oldest compacted events".
Starvation is the likely cause of the waits. Neither seed was run again by itself or without ticks, so that is not proved.

## Runs that were stopped

These shared their cores with other work, and have no verdict.

- First tries of 9103 and 9104. In the latter, one restart took 76 s to heal. The second try of 9104 was stopped to lower the machine's load. The run in the table has half the first one's load, and fewer shards.
- 9105, after `write-across-cuts`: in four cuts, none of 24 writers lost a key to an older request.
- 9107, after a running node of four was removed: its links ended, and all three others refused its claim, which they had accepted before.

## Other checks

- After the replacement in 9108, both other nodes refused the old machine's key on port 7407. They had accepted it before.
- Two runs on three nodes, with seven kills and pauses of exchanges in each, compared 3,228 pages of history and 1,072 uploads of keys with what was sent. 1,328 pages were over 256 KiB, and the uploads were near that size. All were right.
  In one run a node could not load OpenSSL. It warned, and served.
- The C includes no header of OpenSSL's. It also builds with Zig, and that build's exchange starts.
- 0.7.0's manual opens 7400 to 7499, which includes 7407.

Not tried: ticks that begin by themselves under load, more than five nodes in a cluster, and a disk that gives errors other than being full.
