# A removed machine's secrets still got a rotated key

K47, from the project's own papers, reproduced by an independent tester of the known bugs, a model: `known/k47_removed_machine_gets_rotated_key`.

**How it showed.** A copy of `secrets/` and `cluster.json` from before `cairn node remove` and `cairn key rotate` printed the new key with `cairn key export`.

**Cause.** Every machine held the authority's private key, and a removal changed no secret. `cairn key replace-secrets` came first, and takes a stop of the whole cluster. It stays, for leaks.

**Fix.** [Each removal has every machine that stays draw a new key](../shutting-out-removed-machines.md).

**A wrong guess.** This entry used to say that new secrets must go by the operator's hand, as the removed machine could hear them go round. No private key needs to travel.

**Tests.** `tests/operations/test_removed_machines.py` tries the old files on every supervisor, worker, front and both ports of each member of etcd, and the old admin secret. It replaces the expected failure.
