# A node that was evicted before finalizing held up every revocation

**Found by** an independent tester of the operator's tools, a model: `evicted_before_finalize_keeps_removed_in`.

**How it showed.** A minute after its removal, a machine exported a signing key that had been rotated in since.

**Cause.** Nodes draw reserve keys from level 7, and finalizing does not wait for evicted ones.

**Fix.** A revocation goes on without such a node. It has no data. If it returns, it stops and asks for `secrets/`.

**Test.** `tests/node/test_evicted_without_a_reserve.py`.
