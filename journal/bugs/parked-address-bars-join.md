# A web server at a dead founder's address barred every join

**Found by** an independent tester of the fixes, a model: `rooms/parked_founder_bars_join`. It came with [the owner's say over its key](vouched-keys-forge-live-events.md).

**How it showed.** The address answered 403 to everything, and the join got a 502 though three servers gave the founder's key.

**Cause.** Any 400 or 403 from `make_join` meant "in the room", and an owner that is in the room and shows nothing says no.

**Fix.** Only a Matrix error counts, other than `M_UNRECOGNIZED`. Its twin, a 200, counts only with an event. It costs nothing.

**Option that lost.** Counting an owner only if it serves its keys: one missed request would again silence a living owner.

**Test.** `test_nor_has_a_web_server_at_its_address` in `tests/federation/test_keys_from_the_room.py`.
