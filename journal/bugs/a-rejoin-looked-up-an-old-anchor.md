# A membership event cost more in a large room

**Found by** timing `large-room` beside 0.6.0. It was listed as `large-room-costs-more`, and no release had it.

**How it showed.** In the room of 2 million events, an event cost 938 µs against 229 in a small room, which misses the scenario's limit of twice.

**Cause.** [An earlier fix](a-rejoin-unpacked-a-block.md) stopped each remote rejoin from reading the member's leave. But to walk back from the join it still looked up every cited ID, the leave's too. That unpacked one block of anchors and one of records: 10,682 blocks in 20,000 events.

**Fix.** The auth graph already has the numbers that the join cites. If the leave is among them, nothing was undone, and nothing is read. An event then cost 301 µs against 242, in one run each on shared cores. It costs nothing.

**A wrong guess.** A profile had blamed the budget's count of rows, for unpacking blocks in threads. A count of every cache miss by its caller showed that it reads only each part's index, once. Its pass took 5 s in that room, and then rested for 496 s, as it should.

**Test.** The second in `tests/rooms/test_rejoins_read_no_old_event.py`.
