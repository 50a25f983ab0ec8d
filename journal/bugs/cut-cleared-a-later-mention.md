# A cut cleared a mention that it did not compact

**Found by** an independent tester, a model: `clients/cut_clears_mention_in_later_edit`.

**How it showed.** A thread's reply was edited to mention a member. Once a cut had passed the reply, a receipt in the main timeline cleared the mention.

**Cause.** An edit's thread was read from its original at each count.

**Fix.** From level 7 the thread of an edit or reaction is stored when it arrives, in table 1400, and is compacted with it. It is read if the original has gone.

**Options that lost, and what stays.** The stored mentions know the thread only of a member's last 20. Events from before level 7 have no row.

**Test.** `tests/client/test_threads_over_time.py`, `test_an_edit_stays_in_its_thread_when_a_cut_passes_its_original`.
