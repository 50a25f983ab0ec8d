# State that was verified late appeared on a fork that never had it

**Found by** a developer, a model, from known bug K21.

**How it showed.** Scrollback passed over a topic whose key was missing. Once the key came, `/state_ids` had that topic at a deeper message on another fork.

**Cause.** Depth alone said which fetched events come after the restored one.

**Fix.** Within 64 levels of depth the parents are followed, and the event is left out if they all lead past it (`past_states._may_descend`).

**Cost.** Up to 256 events are read for each such key, when the state at a fetched event is asked for.

**Still open**, as `late-verified-state`: on a longer fork, or behind an event that is still missing, depth decides. An exact answer takes a walk through all fetched history for each restored event, at each read,
and a dead server can have thousands. The links through events that were passed over are not stored at all.

**Tests.** `test_but_not_a_fork_beside_it` in `tests/federation/test_states_before_a_key_came.py`, which failed without the fix, and `tests/known_bugs/rooms/test_late_state_shows_on_another_fork.py`.
