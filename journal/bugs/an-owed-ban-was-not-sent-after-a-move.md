# A ban that Synapse still owed a server was never sent

**Found by** an independent tester of moves from Synapse, a model: `owed_ban_never_sent`.

**How it showed.** A peer was down when its only member was banned. After the move it got other rooms' messages, and never the ban.

**Cause.** An import skipped all of publishing, and with it the rows that say which events put a server out.

**Fix.** An import now skips only the outbound log. Essentials are listed only for events that are young enough to be owed.

**Cost.** No repair: 0.6.0 took such a debt for paid.

**Test.** `test_peers_hear_of_an_owed_ban_and_of_a_dropped_device` in `tests/importing/test_flags_keep_their_meaning.py`, which failed without the fix.
