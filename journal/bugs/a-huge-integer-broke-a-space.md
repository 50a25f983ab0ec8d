# An integer past 64 bits broke a space's hierarchy

**Found by** an independent tester, a model: `access/huge_integer_breaks_hierarchy`.

**How it showed.** One such `m.space.child` in a room of version 5 made `/hierarchy` fail for that space and its parents, and `/room_summary` too.

**Cause.** The shard sent the parsed content to the front as MessagePack, whose integers stop at 64 bits.

**Fix.** The summary travels as JSON. Leaving the link out lost, as it hides a room.

**Cost.** The reply of one internal call has changed.

**Test.** `tests/client/test_what_rooms_and_devices_are_called.py`. It calls the new function, so the failure before the fix was seen with the find's script.
