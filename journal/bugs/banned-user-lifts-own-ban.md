# A banned user's server took the ban out of the state, by a depth

**Found by** an independent rooms tester, a model: `rooms/banned_user_lifts_own_ban`.

**How it showed.** The user sent a join from before the ban with a great depth, and then one on an event in a gap that cited it. The second was not rejected, and the ban was gone.

**Cause.** An event that the state before it rejects gets the auth events which scrollback had to pass over. Depths alone said which those were.

**Fix.** Scrollback records each state event that it passes over, with the state before it. Only such an event is put back, and only if its key has not changed since and the state allows it (`rooms/unverified/late_auth.py`).
Its sender could have sent it on that state anyway. A record alone would not do, as a server can have its own event passed over by withholding a key.

**Twins.** Depth still orders what readers are shown inside one gap (`passed_over.py`, `past_states.py`), and decides whether a late-verified ban is forced or left to resolution (`restoring.py`). Neither takes a ban out of a state.

**Cost.** A row for each such event (table 166). Those passed over before the upgrade have none, and mend when their gap closes. A ban that was lifted this way must be sent again.

**Test.** `test_a_deep_join_from_before_the_ban_is_not_written_into_a_later_state` in `tests/rooms/test_bans_hold_across_gaps.py`.
