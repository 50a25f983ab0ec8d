# A room that was deleted and joined again was called damaged

**Found by** an independent tester of moves from Synapse, a model: `rejoined_room_called_damaged`.

**How it showed.** The cutover refused with `damaged-rooms` for a room that was whole.

**Cause.** Deleting a room leaves its rows in Synapse's history of current states, and they name purged events.

**Fix.** Changes from before a room's first stored event are passed over.

**Cost.** One look into an index for each change of state.

**Test.** `test_a_room_that_was_deleted_and_joined_again_is_not_damaged` in `tests/importing/test_redactions_move_in.py`, which failed without the fix.
