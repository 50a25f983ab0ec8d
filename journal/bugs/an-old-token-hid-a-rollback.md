# An old token hid a rollback

**Found by** a reviewer of the manual's limits, a model: [the proof](rolled-back-with-memory.md) shows only that some tags must be forgotten.

**How it showed.** A shard was set back with its memory, and took more writes than it keeps tags for. A token from the lost future was then believed. At 2,000 events a second over 48 shards, that took 26 minutes.

**Cause.** A tag took a row of its own, so few were kept, and a missing one counts as sound.

**Fix, in part.** From level 7, a tag that loses its row is kept in two bytes, 256 to a row (`cluster/shard/packed_tags.py`). That covers 32 times as many writes, so 14 hours at that load, for at most as much disk again. One lost token in 65,534 passes for each such shard.

| Option that lost, all reasoned | Why |
|---|---|
| Take a token that cannot be checked for a lost one | With no fault at all, every device that was long away would get its last room keys again, and a page from its token would start at the room's beginning |
| Only mark its timelines `limited` | State, account data and to-device messages of that stretch would still be missed, and so would rooms with no later event |
| Keep every thousandth tag | A quiet shard's whole lost future lies between two of them |
| Start a new era when any token proves a rollback | Any member can make up such a token, and 512 of them would void everyone's |

**What stays** is `old-token-hides-rollback`, beyond that span. A sound and a lost token then look alike, so only a sync that can repeat a stretch with no duplicates would close it.

**Test.** In `tests/cluster/test_position_tags.py`. They failed without the fix.

**Since 0.8.0** the remainder is closed by [one rule for all such bounds](../state-in-pages.md).
