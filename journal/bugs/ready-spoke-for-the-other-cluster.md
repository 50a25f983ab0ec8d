# `/ready` spoke for the other cluster

`move/ready_answers_for_other_cluster`, found by an independent tester of 0.6.0, a model.

**How it showed.** A retired cluster gave 503 on every probe while one node of the new cluster was drained.

**Cause.** It forwarded the probe like any request.

**Fix.** A forwarding front answers for itself, once it has a connection to the other cluster. It does not ask for its own log, which may be gone.

**Test.** `tests/move/test_ready_while_forwarding.py`.
