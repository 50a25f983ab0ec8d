# Large silent events were read again after each redaction

**Found by** an independent tester of the core, a model: `silent_events_stall_sync`.

**How it showed.** In a room with 2,300 custom events of 60 kB, each `/sync` after a redaction took 1.4 to 1.9 s.

**Cause.** To count unread messages, up to 2,000 events were read though their bits said that they notify nobody. A redaction dropped the result.

**Fix.** Behind the newest 200, an event whose bit is clear is not read. Each block's row is now written even if the block is silent, which tells it from one that was stored before there were bits.
A redaction removes only its target from the cached result, unless an older event might then count.

**Cost.** One row for each 128 silent events. A cold count still reads the newest 200, whatever their size.

**Test.** The second in `tests/rooms/test_unread_behind_silence.py`, which was seen to fail without the fix.
