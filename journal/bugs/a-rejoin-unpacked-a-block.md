# Every remote rejoin unpacked a block of old events

**Found by** timing `large-room --size full` beside 0.6.0 on a quiet machine. No release had it.

**How it showed.** 0.6.0 built and measured the room of 2 million events in under 735 s. The new code had built 40% of it after 1,500 s, and an event's cost had risen from 427 to 1,890 µs. No test saw it, as their rooms fit the cache.

**Cause.** The fix that repeats a cancelled invite's kick looked at each remote rejoin, and read the member's leave first. In a large room that is packed, and reading it unpacks its whole block. A profile had two thirds of the shard worker's time there.

**Fix.** The new event is looked at first, and the walk back stops at the leave's number without reading it. The leave is read only behind an invite of ours that is newer.

**Test.** `tests/rooms/test_rejoins_read_no_old_event.py`.
