# A machine that is rolled back with its memory is not noticed

K26, from [tokens-from-a-lost-future](../tokens-from-a-lost-future.md). **It is open.**

A shard starts an era when it opens, so a process that is put back by a snapshot goes on in the same one. Once it has passed a token's position again, that token is believed, and its client misses events.

**Why nothing inside can tell.** Disk, memory and the monotonic clock all go back together, so the process is in a state that it really was in. Only something outside differs.

| Signal | Why not |
|---|---|
| A token that is ahead of the shard | It must come before the shard passes it, which takes seconds |
| A step of the wall clock | It comes late or never. Positions that are given out until then stay ambiguous |
| A new era every few seconds | That narrows the window and does not close it. Tokens would also outlive the 512 eras that are kept |
| The hypervisor's generation ID | Not every hypervisor has one, and none could be tried here |

**Test.** `tests/known_bugs/storage/test_rollback_with_memory_keeps_its_era.py` sets a running shard's position back. No real snapshot was tried.

## In a cluster it could lose a record

A ledger that is put back with its memory keeps its boot, so it passed for one that forgot nothing. Any two such answers ended a takeover's wait. With the one ledger that lagged, that hid a committed record.

**Fix.** A takeover hears every ledger whose node has heartbeats, unless that node has found its own link bad, when nobody may be able to reach it. A cut link to one of them would then hold the shard for as long as it lasts, so after 0.25 s of silence the fence is also relayed through a node that has answered.
**Cost.** A takeover waits for the slowest living ledger, and for a dead one until its workers are expelled. A supervisor that hangs holds takeovers for the 15 s until its workers leave.
If the only sound holder is silent too, two nodes of three are at fault, and the record is still lost. A member of etcd that is put back with its memory is not noticed either.

**Test.** `tests/cluster/test_takeover_hears_living_ledgers.py`.
