# A filled gap left a stale parent or extremity, which reset the state

**Found by** an independent rooms tester, a model: `rooms/own_message_resets_state` and `rooms/backfill_leaves_false_extremity`.

**How it showed.** With honest servers and one gap that was later filled, the topic went back to an old one: when a member next spoke, on every server, or, after scrollback, with no event of ours.

**Cause.** Our next event always cited `own_tip`, even once that lay inside a gap with descendants. Scrollback removed no extremity, nor did a refused event that filled a gap.
Resolving a long-covered state with today's judges old events by new power levels.

**Fix.** Whatever is stored without becoming an extremity lists those behind it, and passes the list to its child when the gap closes. They go as soon as an extremity is known to descend from them
(`rooms/write/provisional.py`, `closing.py`). `own_tip` is cited beside the extremities only if some of those go uncited. As in Synapse, scrollback makes no extremity.

**Repair.** After the upgrade each filled gap in front of the cut is checked once, in the same way (`rooms/repair/filled_gaps.py`). Extremities from which another descends go.
Of 60 generated rooms that the last release stored, 54 had a wrong state or extremity, and 2 still do: each had lost an extremity, which comes back when an event cites it. Nothing behind a cut can be checked, so [an extremity there is merged](stale-extremity-behind-cut.md).

**Cost.** A row for each open gap and each join by handshake (table 165), and a short one for each fetched event until the anchor horizon passes it. Resets that we have signed are permanent.

**Twins.** Soft-failed and rejected fillers, a refused child with accepted descendants, and messages fetched past the horizon all take the same path.
In versions 1 and 2 a descendant can take a missing parent's ID, which removed every extremity behind it. The head now follows one heir of each gap, so that such a cycle is told from an ancestor even after a cut.

**Tests.** `tests/rooms/test_closing_gaps.py`, and the seeded `test_gaps_end_as_the_whole_graph.py`, which compares with Synapse's code.
At 1d82e6c, with the imports of two newer modules left out, all eight cases of its first test fail: the honest four on a false extremity, three lying ones on a wrong state, and version 1's on a refused auth event.
Two older tests asserted the bug, and are now stricter: `test_room_twin.py` expects the true extremities, and `test_room_timeline.py` lets scrollback remove extremities but checks the state against the oracle.
