# Long keys in a sliding sync filled a worker's memory

**Found by** a developer, a model, by reading, and then shown on a running server.

**How it showed.** One member sent 4,000 sliding syncs, each with a new `required_state` key of 60 kB. The shard worker grew from 87 to 334 MB.

**Cause.** The cache of current state remembers keys that were never set, and counts each of its 50,000 entries at 1,200 bytes.

**Fix.** An absent key that is longer than any event's is not cached (`rooms/store/history.py`). The same run then ended at 108 MB. The other caches of fixed entries take their keys from stored events.

**Test.** `tests/rooms/test_overlong_state_keys.py`, seen to fail without the fix.
