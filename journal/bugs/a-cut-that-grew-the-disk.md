# A cut of pinned messages burst the budget

**Found by** an independent tester, a model: `pinned_messages_burst_budget` and `kept_roots_cut_others_history`. 0.6.0 shows the first too.

**How it showed.** A member pinned 16 MB of messages in a budget of 30 MB. The disk reached 42 MB, a quiet room lost 57 of 60 messages, and sends stopped. A remote user cost that room 102 of 150 by keeping threads' roots alive.

**Cause.** A cut copies what must stay from the vault into the engine, where it takes 2.5 times as much. Until then it passed for history that could be cut, so the governor chose that very room.

**Fix.** A cut that would copy more than a little, and more than it frees, is refused. The room's messages then count like young ones, up to the point where a cut pays. So they lie in the unused shares, and the room is frozen if need be. The refusal is only in memory, and is found again after a failover.

**Options that lost.** Dropping pins beyond a limit breaks a promise. Leaving the bodies in the vault would be better, but needs a new format and a drop with thousands of holes.

**Test.** `tests/budget/test_cuts_that_would_grow.py`.

**A second tester,** a model, spread the pins over 64 rooms, each under the amount that any cut might copy. That amount is now one allowance a day for all cuts that copy over a quarter of the JSON that they free. Messages that pack to nothing can still pad such small cuts. A frozen room also refused the unpinning that would have thawed it, and now takes it.
