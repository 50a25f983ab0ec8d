# A dehydrated device stayed listed after a move from Synapse

**Found by** an independent tester of operators' tools, a model: `dehydrated_device_stays_listed`.

**How it showed.** Others went on encrypting for a device that nobody could restore.

**Cause.** Its row in `devices` was copied like any other.

**Fix.** It is signed out at the cutover. Leaving it out of the copy lost, since other servers would not have been told.

**Cost.** After an earlier move its owner must sign it out.

**Test.** `test_peers_hear_of_an_owed_ban_and_of_a_dropped_device` in `tests/importing/test_flags_keep_their_meaning.py`, which failed without the fix.
