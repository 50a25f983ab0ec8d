# The status called a zone spare whose loss stopped the cluster

**Found by** an independent tester, a model: `cluster/zone_with_leaving_node_is_called_spare`.

**How it showed.** After an interrupted removal, a zone had two of four voters.

**Cause.** A leaving node was left out of its zone, though it still votes.

**Fix.** It is counted.

**Test.** `test_a_zone_with_a_leaving_voter_is_not_called_spare` in `tests/node/test_as_operators_set_up.py`. It failed without the fix.
