# One slow sender barred every cutover

`known/k27_one_slow_sender_bars_cutover`. 0.6.0's own documents admitted it, and a tester, a model, reproduced it.

**How it showed.** A member kept three sends open whose bodies took 20 s each. Every cutover of the idle server was refused for keeping her waiting.

**Cause.** Waits and reply times counted from the arrival of a request's head.

**Fix.** A request records how long it waits for its own body. That is left out of its wait, of its reply time in the metrics, and of the wait that a forwarding cluster passes on. The wait for a turn to be parsed still counts.

**Test.** `tests/move/test_no_member_bars_a_cutover.py`.
