# A slow first sync starts over

K39, first seen in [a benchmark](../long-lists.md#first-syncs) with 10,000 rooms, and reproduced by a developer, a model.

A member of 3,000 rooms on a server whose shard worker had a fortieth of a core got four 429s in a row, while another member's small first sync was answered.
With the whole core, the first try had every room.

**Cause.** A first sync waits 50 s for its shards (`RoomReader._wait_for_shards`), and the next try drops what they had done. So work that needs longer never ends.

**Fix.** A shard ends an answer after 5 s, and is asked for the rest. Once an answer has come in parts, the front keeps each room's share as a draft (`services/sync/asking.py`).
A retry takes the shard's present position, waits until the shard has pushed all it has, and uses each draft whose room has had no event, redaction, device change or receipt of the member's own since. It asks for the others.
So the retry shows every write that was acknowledged before it. An incremental sync with no `timeout` had the same fault, and has the same fix.

The same case, with the shard worker still on a fortieth of a core, got every room at its ninth try in each of two runs. Its old test allowed four tries, which is less CPU than the work takes.

| Way that lost | Why |
|---|---|
| Wait longer | Proxies and clients give up soon after, and their retry starts over too |
| Keep a draft only if its room is wholly quiet | Built first. The member's own presence voided most drafts, and others' would on any busy server. Presence, typing and others' receipts are now added to a draft as they come |
| Answer with the rooms that are done | A first sync would lack a room that the member is in |

**Cost.** Up to 128 MiB in a front, only for answers that took over 5 s. Drafts are lost with the front, at a failover of their shard, and after about three minutes without a retry. Each front has its own.
A member whose rooms get events faster than the shard can read those rooms still never finishes, nor one whose answer is larger than that bound. Reasoned, not run.

**Test.** `tests/client/test_slow_syncs_go_on.py`, which was seen to fail with no drafts kept.
