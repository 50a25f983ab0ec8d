# A removed machine kept its access for as long as any node was down

**Found by** the developers, as a stated limit. A tester, a model, showed it with `known/k11_removed_machine_keeps_access`.

**How it showed.** 150 s after a replacement, the old machine's admin token worked, and it could export a new signing key.

**Cause.** Every node had to draw a key, as one that was down had no secret that the removed machine lacked.

**Fix.** Each node keeps a [reserve key](../shutting-out-removed-machines.md#going-on-without-a-node-that-is-down). The first node that is running carries the revocation out.

**Wrong guesses.** The command first took the log's pause, on three nodes with one down, for a wait that only the operator could end.

**Cost.** Such a cluster pauses for some seconds. A node that was down and has also lost its `nodes/NAME` needs `secrets/` copied to it. A node that has never run is still awaited.

**Test.** `test_a_machine_is_shut_out_while_the_first_node_is_down` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.
