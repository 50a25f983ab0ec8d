# An old topic came back empty

**Found by** an independent tester of rooms, a model: `rooms/k24_expired_state_returns_redacted`.

**How it showed.** A late demotion undid a moderator's topic. The topic before it had passed the anchor horizon, and became current with content `{}`. Other servers showed its text.

**Cause.** Superseded topics, names and custom state *lapsed* at the horizon, which kept only their redacted form. But any state event can be a late event's parent, so any can win again.

**Fix.** Nothing lapses. What lapsed earlier stays readable, and gets its content back if it is current again and a server sends a true copy. Cairn does not ask for one.

**Cost.** The content of superseded state stays in the floor, up to 64 KB an event. Its redacted form already did.

**Option that lost.** Fetching the body when it wins: the peers may have dropped it too, and members would see it empty meanwhile.

**Test.** `tests/rooms/test_room_lapsing.py`. Its tests of lapsing asserted the bug, and went with the code.
