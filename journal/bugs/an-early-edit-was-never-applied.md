# An early edit was never applied

**Found by** an independent tester, a model: `clients/early_edit_never_applied`.

**How it showed.** An edit came behind a gap, and its original later in a transaction. The original never showed the edit.

**Cause.** Only an original that went straight into a gap looked for waiting edits. This one joined the end, and was moved later.

**Fix.** In a room with a gap, every new event looks for them.

**Cost.** One filtered look-up an event in such rooms.

**Test.** `tests/client/test_relations_that_arrive_out_of_order.py`.
