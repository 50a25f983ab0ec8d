# A test of readiness drained nothing

**Found by** CI.

**How it showed.** `tests/move/test_ready_while_forwarding.py` timed out in two of four full runs.

**Cause.** The test was wrong. It wrote a drain's mark into the log by hand, without the ID of the node's run. So the node removed the mark within half a second, as it should, and the test passed only if a probe met that node meanwhile: 1 and 3 of 150 did.

**Fix.** The test runs `cairn node drain`, and asks each node at its own port. It now also checks which node is not ready.

**Lost option.** Draining every node shows nothing, since a node with no heir does not count as drained.
