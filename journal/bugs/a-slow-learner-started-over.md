# A slow learner lost its seat, and started over

**Found by** a developer, a model, in [runs of twelve nodes](twelve-nodes-one-share.md).

**How it showed.** If a learner took over a second to answer the log's leader, the next returning node got its seat.

**Cause.** The warden asked under its lock, so it could not wait, and took silence for death.

**Fix.** The question outlasts the admission that put it. While it is open, other nodes are told to wait, and a later admission takes the answer. A dead process refuses the connection, and holds up nobody.

**Cost.** A learner that is paused or cut off holds up the next node for 8 s, in place of one.

**Test.** `tests/node/test_a_slow_learner_keeps_its_seat.py`, which replaces the expected failure.
