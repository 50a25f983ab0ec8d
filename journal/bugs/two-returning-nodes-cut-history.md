# Two returning nodes cut history

`cluster/two_returning_nodes_cut_history`, found by an independent tester of 0.6.0, a model.

**How it showed.** There was room for one of two evicted nodes. Both were let back, and a third of the messages went.

**Cause.** Each judged one roster and then edited whichever was stored.

**Fix.** The commit is guarded on the roster, budget and shares that were judged. See [the room on record](../consent-to-less-room.md).

**Test.** `test_of_two_nodes_that_return_together_only_the_one_that_fits_is_added` in `tests/budget/test_consent.py`. A barrier holds both until both are judged.
