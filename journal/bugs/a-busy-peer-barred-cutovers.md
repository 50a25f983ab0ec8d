# A peer's old dates barred every cutover

**Found by** a reader of the code, a model. A test of the fronts' count of waits then reproduced it.

**How it showed.** A server that kept sending full transactions with old dates was counted as waiting for two minutes, though each was answered in an eighth of a second.

**Cause.** The dates were taken as proof of a queue that we had caused. A peer chooses them, and one that was away has them too.

**Fix.** A full transaction that is answered within half a second ends the wait. Only our own speed is evidence.

**Option that lost.** Asking that the dates fall ever further behind: a peer can imitate that exactly.

**That was half a fix.** At 0.6 s a transaction, 200 of them still counted as two minutes. Dates are now not read at all, and one rule covers refusals and full transactions: an answer within 5 s ends the wait, and later ones add up.

The age of the events had also shared its name, `queued_s`, with a request's wait for its turn at the front. So a member's finished send that had queued there went on counting for 20 s. That was found by reading, and went with the name.

**Cost.** A server whose queue grows while each transaction takes under 5 s no longer bars a cutover. Its events are then late by that queue and the pause together, though no request is.

**Test.** `test_a_server_that_is_answered_in_time_is_not_late_however_long_its_queue` in `tests/move/test_waits.py`.
