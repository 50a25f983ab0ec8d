# Upkeep at full size

Full size is a billion anchors and 650,000 blobs, which is 13,500 for each of 48 shards. Several jobs cost as much as there was data, on the loops that serve events.
Figures are CPU time on a shared, busy machine, with old and new run alternately.

## Sweeps and surveys

Every shard listed all its blobs on every node each 10 s, and surveyed them all whenever a node came or went, which is just when the survivors are busiest.

A node now remembers the last 1,024 blobs that gained a fragment in each folder, and an owner asks only for those (`storage/vault/caretaker.py`). A node that falls silent causes no pass, as repairs
assume that it keeps its fragments. A blob with one whole stripe is recognised without planning its placement. A node keeps its listings as sorted file names, and gives them a page at a time.

| One shard of 13,500 blobs on twelve nodes, three runs, without the catalogue | Before | After |
|---|---|---|
| A round with nothing new: the worker | 43 to 57 ms | 0.5 to 0.9 ms |
| A whole pass: the worker | 1.73, 1.82, 1.82 s | 0.54 s each |
| A whole pass: each node | 0.15 s each | 0.16 s each |
| When a node dies | A pass for every shard | A pass for each shard that changes owner |
| A node's memory for the listing | 6.5 to 6.9 MB | 1.9 MB |

All 48 listings now fit their cache, which held 335,000 blobs and now holds 2.2 million. Past the old size, every sweep read its folder from the disk again.

**Pacing** (`storage/vault/pace.py`). Surveys and repairs rest once the loop is 40% busy, and get a tenth of it from 70%. That lengthens a repair on a full cluster: by arithmetic, a node of 50 GB takes half an hour, where it would
have taken three minutes of every worker's whole loop. The charges are estimates from these runs, because the cost falls in the connections' callbacks.

| Option | Why it lost |
|---|---|
| Sweeping only after a takeover and hourly | A narrow stripe, a deposed owner's snapshot or a missed deletion would hold its space for an hour |
| The owner notes what it wrote itself | It misses a deposed owner's writes, and a slow node's that land after the deletion |
| A whole pass whenever a node answers again | A node is shunned for lagging half a second, so under load passes would never stop. What it missed is kept for three rounds instead |
| Resting in proportion to the time that a step took | That is mostly waiting for other nodes, so a slow node would slow its own repair tenfold |
| Surveys in a child process | It needs its own connections and roster, to save 2 s of a worker's loop in an hour |

The hourly pass stays. It alone finds a file that another program removed while the folder's listing was not in memory.
