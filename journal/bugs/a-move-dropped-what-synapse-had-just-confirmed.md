# A move from Synapse dropped a new name and a local echo

**Found by** an independent tester of moves from Synapse, a model: `new_name_never_reaches_rooms` and `echo_lacks_transaction_id`.

**How it showed.** A name that was set just before the cutover never reached most rooms. A message from then was synced without its transaction ID.

**Cause.** Synapse's task for the name was not read. Of a transaction, only the digest that detects a repeat was kept.

**Fix.** An unfinished task becomes Cairn's own at the cutover. Events of the last ten minutes get the row that a live send writes.

**Cost.** None. A member who was hit under 0.6.0 must change their name once more.

**Test.** `test_what_synapse_had_only_just_confirmed_is_carried_on` in `tests/importing/test_nothing_is_lost_in_silence.py`, which failed without the fix.
