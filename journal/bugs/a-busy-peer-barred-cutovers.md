# A peer's old dates barred every cutover

**Found by** a reader of the code, a model. A test of the fronts' count of waits then reproduced it.

**How it showed.** A server that kept sending full transactions with old dates was counted as waiting for two minutes, though each was answered in an eighth of a second.

**Cause.** The dates were taken as proof of a queue that we had caused. A peer chooses them, and one that was away has them too.

**Fix.** A full transaction that is answered within half a second ends the wait. Only our own speed is evidence.

**Option that lost.** Asking that the dates fall ever further behind: a peer can imitate that exactly.

**Test.** `test_a_server_that_is_answered_promptly_is_not_late_whatever_its_dates` in `tests/move/test_waits.py`.
