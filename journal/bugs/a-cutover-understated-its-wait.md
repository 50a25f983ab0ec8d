# A cutover from Synapse understated how long writes waited

**Found by** a tester of moving in, a model.

**How it showed.** The command said 0.09 s, while clients had waited 17 s.

**Cause.** It timed only the fence. Fronts hold writes from before that, through a drain of up to 10 s and another round of copying.

**Fix.** It counts from the hold. The fence's own limit is judged as before.

**Test.** In `tests/importing/test_one_signer.py`. It failed without the fix.
