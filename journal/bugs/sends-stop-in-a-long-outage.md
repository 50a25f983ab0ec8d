# Sends stop in a long outage

K40, shown by an independent storage tester, a model: `storage/k40_sends_stop_in_a_long_outage`. **It is open, and no fix keeps the other promises.**

With two of five nodes down and a budget of 2 GB, sends were refused after about 4,600 messages of 62 kB. Nothing was lost, and they went on within 5 s of the nodes' return.

**Cause.** A blob must still survive the loss of any minority, so it costs 3 bytes for one, where it cost 1.67. The dead nodes' bytes cannot be freed. So any room that is set aside runs out.

| Way to go on | What it breaks |
|---|---|
| Stop counting the dead disks | The budget, when they return |
| Write fewer spares | A saved event would not survive a minority |
| Cut history | A passing fault would cost history for good |
| Lend what is set aside for logs | It only puts the stop off. That part is 1.5 GB of the test's 2, and a small share of a real budget |
| Remove the dead nodes unasked | Their disks still count if they return, and the smaller cluster survives fewer losses |

Refusing with a retry is the only one that can be undone, so the choice is left to the operator: start or remove the nodes, raise the budget, or compact.

**Test.** `tests/known_bugs/storage/test_k40_sends_stop_in_a_long_outage.py`.
