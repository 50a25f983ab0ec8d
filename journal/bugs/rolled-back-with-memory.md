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
