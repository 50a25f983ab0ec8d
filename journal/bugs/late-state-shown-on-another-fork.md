# State that was verified late appeared on a fork that never had it

**Found by** a developer, a model, from known bug K21.

**How it showed.** Scrollback passed over a topic whose key was missing. Once the key came, `/state_ids` had that topic at a deeper message on another fork.

**Cause.** Depth alone said which fetched events come after the restored one.

**Fix.** The parents are followed, and the event is left out if they all lead past it (`ancestry.may_descend`). At first that went only 64 levels of depth, as a walk for each restored event at each read costs too much:
a dead server can have thousands. Now the walk stops at each multiple of 64, and those stops are cached for all events and keys, up to 1,024 of them.

**Cost.** The history between the two events is read once while it is cached, and up to 256 events for each such key when the state at a fetched event is asked for.
The walk believes depths, so a false low one on the way hides a restored event from its descendants in that gap, now also past 64 levels.

**Still open**, as `late-verified-state`: behind an event that is still missing, and past those bounds, depth decides. The links through events that were passed over are not stored at all.

**Tests.** `test_but_not_a_fork_beside_it` and `test_nor_a_long_fork` in `tests/federation/test_states_before_a_key_came.py`, which failed without their fixes, `tests/rooms/test_ancestry.py`, and `tests/known_bugs/rooms/test_late_state_shows_on_another_fork.py`.

**Since 0.6.0,** what stayed open here is [fixed or a stated limit](../state-on-a-peers-word.md).
