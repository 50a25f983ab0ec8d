# A token from a Synapse with two persisters skipped messages

**Found by** an independent tester of operators' tools, a model: `workers_token_skips_messages`.

**How it showed.** Paging from `m92~1.97` skipped or repeated a message.

**Cause.** Only the position that all persisters had reached was read.

**Fix.** The copy keeps each room's persister and their numbers, so a room reads its own position. Taking the greatest position going back lost, as it repeats messages.

**Cost.** A room that changed persisters goes by its last. Earlier moves cannot be repaired, but clients replace such tokens as they sync.

**Test.** `test_a_token_with_a_position_for_each_persister_pages_from_the_rooms_own` in `tests/importing/test_flags_keep_their_meaning.py`, which failed without the fix.
