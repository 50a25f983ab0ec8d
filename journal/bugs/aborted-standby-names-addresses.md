# An aborted move's standby could name any client address

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** After the abort, the old cluster still took the standby's word for a client's address, by which guesses are limited.

**Cause.** The tunnel [stays open](abort-stranded-the-standbys-requests.md), and was trusted as before.

**Fix.** All its requests count as from `0.0.0.0`. So until DNS is pointed back, its clients share one address's limits.

**Test.** `tests/move/test_standby_after_an_abort.py`.
