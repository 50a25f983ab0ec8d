# A stranger could register a bridge's bot after a move from Synapse

**Found by** an independent tester of moves from Synapse, a model: `stranger_registers_bridge_bot`.

**How it showed.** The names of a bot and of the sender of notices were free, and came with their private rooms.

**Cause.** Synapse reserves them by configuration, and has no row for them in `users`. Only that table made accounts.

**Fix.** `reserved_names.py` gives an account with no password to each name that has acted in a room, that the configuration reserves, or that was invited and lies in a bridge's exclusive namespace. Migration 130 does the first for clusters that moved in earlier, and logs each account that is younger than one of its joins.

A deactivated account lost, as it leaves all its rooms at its next invite. Reserving every invited name lost, as a newcomer may be invited before registering.

**Cost.** The upgrade cannot reserve a bot that was only invited, or tell a stranger who has taken a name from an admin who gave it out.

**Test.** `test_names_that_synapse_reserved_cannot_be_registered` in `tests/importing/test_nobody_gains_access.py`, which failed without the fix. The migration has `tests/importing/test_upgrade_after_moving_in.py`.
