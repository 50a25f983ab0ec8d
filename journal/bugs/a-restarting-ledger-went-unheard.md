# A ledger that was about to restart went unheard

Found by a second reader, a model, in [the ledger's own process](../rounds-in-phase.md).

**Problem.** A supervisor answered a fence with "no ledger" after 2.5 s, but replaces a frozen ledger only after 3 s. So a takeover always went on without a frozen ledger, a moment before it was back.
That is safe beside an old disk, whose new boot betrays it. Beside [a machine rolled back with its memory](rolled-back-with-memory.md), that ledger may have a record's only copy.
The proof there does not excuse this loss: it needs a silence that cannot be told from a death, and this supervisor knew better.

**Fix.** The supervisor holds the fence through the restart. It gives up at once if a start has failed, and otherwise after 10 s, as a process on a hung disk may never end. From then on the proof applies.

**Cost.** When an owner dies while a ledger is frozen, its shards wait for that ledger's start too. Beside a ledger that cannot start, they wait 2.5 s less.
Waiting without limit lost: one bad disk and one dead worker would then close shards for good.

## Two more, from the same reading

- A ledger that could not start, as when its port was taken, showed only in its node's log. `cairn status` now names it, and is not healthy. `can_lose` stays, since commits go to etcd when ledgers are too few.
- An error while one shard's batch was cut, which may read the engine, ended the gathering of the whole round. The worker's other shards then left their replies waiting. Now only that shard closes. This was shown with a planted error, not a damaged engine.

**Tests.** `tests/node/test_node_ledger_process.py` and `tests/cluster/test_overlapping_commits.py`.
