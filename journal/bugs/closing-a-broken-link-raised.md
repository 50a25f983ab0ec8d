# Closing a link that the loop had just closed raised an error

**Found by** a developer, a model, in the log of a worker that was short of memory: `ValueError: negative file descriptor`, from the check for a silent peer.

**Cause.** The link's socket was set to reset at its end, and only `OSError` was expected. uvloop raises `ValueError` for a socket that it has closed, even if the link has yet to hear of that. No other harm was seen.

**Fix.** That error is passed over too.

**Test.** `test_a_link_that_the_loop_has_just_closed_can_be_closed` in `tests/cluster/test_back_pressure.py`.
