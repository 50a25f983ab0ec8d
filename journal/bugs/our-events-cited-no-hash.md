# Our events cited no hashes in room versions 1 and 2

**Found by** a second reader of [the check of cited hashes](../late-verdicts.md#cited-hashes), a model.

**How it showed.** Our events cited `{}` for each parent. A server that lacked such a parent could be given another event under its ID, written later, as after a ban.

**Cause.** The builder left hashes out because a parent might have been compacted. But a cut keeps the bodies of the extremities and of our last event, and auth events are state.

**Fix.** From level 7, each parent and auth event is cited with its reference hash. So are those in the templates that we give for joins, leaves and knocks.
The withdrawal of an invite cites none. No room holds it, and an upgrade may know only the invite's ID.

**Cost.** 54 bytes and one hash for each cited event, in those two versions alone. Events that are already signed cannot be changed.

**A bridge's dummy events** still cited compacted parents with no hash, until cuts [kept every message's](../cuts-keep-the-graph.md#what-it-costs).

**Test.** `tests/rooms/test_our_events_cite_hashes.py` compares with Synapse's hashes, before and after a cut.
