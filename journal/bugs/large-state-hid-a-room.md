# Over 112 MiB of state hid a room from syncs

**Found by** an independent tester, a model: `stress/large_state_hides_room_from_sync`.

**How it showed.** A member with no power added 120 MB of state. No new device got any of the room's messages.

**Cause.** A room's news must fit in one message between processes, and the whole room failed if it did not.

**Fix.** The state is shortened by a rank: the largest events go first, settings stay, and member events are at most reduced to their membership.

**Options that lost, and what stays.** Sending the state in pages would let one member make every front hold any amount for each first sync, until replies are streamed. It was not built. What is left out is open as `large-state-syncs-in-part`.

**Test.** `tests/client/test_oversized_state.py`.

**Since 0.8.0** the remainder is closed by [one rule for all such bounds](../state-in-pages.md).
