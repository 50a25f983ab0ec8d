# A slow first sync starts over

K39, first seen in [a benchmark](../long-lists.md#first-syncs) with 10,000 rooms, and reproduced by a developer, a model. **It is open.**

A member of 3,000 rooms on a server whose shard worker had a fortieth of a core got four 429s in a row, while another member's small first sync was answered.
With the whole core, the first try had every room.

**Cause.** A first sync waits 50 s for its shards (`RoomReader._wait_for_shards`), and the next try drops what they had done. So work that needs longer never ends.

No fix was built. These were reasoned about:

| Way | Why not |
|---|---|
| Wait longer | One call to a shard also has 50 s, and proxies and clients give up soon after. Their retry starts over too |
| Give the retry the earlier try's answers | It would miss writes that were acknowledged between the two, which a first sync must show |
| Keep those answers, and add what has happened since | Right, but it merges two answers for a room, with their redactions and memberships. That is too large a change to make without a fault trial |

**Test.** `tests/known_bugs/limits/test_slow_first_sync_starts_over.py`.
