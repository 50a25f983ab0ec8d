# A Synapse reset a room after its path had been dropped

**Found by** the model that made cuts keep paths, as what that fix left.

**How it showed.** With `shares.outbound` too small for the messages that an absent Synapse lacked, both servers lost a ban once it returned and spoke.

**Cause.** Nothing cited its old extremity any more, so it resolved that with the newest state.

**Fix.** A [bridge](../bridges-over-a-cut.md), where the options that lost and what is left are too. It needs level 7.

**Tests.** `test_nor_does_one_that_has_no_space_for_the_path` in `tests/federation/test_twins_cut_and_uncut.py`, one of whose stories was the expected failure, and `tests/rooms/test_bridges.py`.
