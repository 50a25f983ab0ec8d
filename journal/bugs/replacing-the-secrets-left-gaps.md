# Replacing the secrets left the pairing secret, and made a missed machine look dead

**Found by** an independent tester of fixes, a model.

**How it showed.** After [`cairn key replace-secrets`](a-removed-machine-gets-a-rotated-key.md), an old copy of a standby's `secrets/` could still move a server in. And `cairn node lost` accepted a running node that had the old files.

**Cause.** The command left `pairing.secret` and did not say so. The test for life took any failed check of a certificate for another program's.

**Fix.** The command refuses a standby, which has nothing of its own and can be created again. The other clusters of a move were [fixed later](a-leaked-pairing-secret-opened-a-tunnel.md).
A certificate that names this cluster's authority, but has another key's signature, is a sign of life. `cairn status` looks for one at each node that does not answer, which takes up to a second, and gives that cause.

**An option that lost.** Renewing the secret of an unpaired standby. Only the log, which is stopped, knows that it is unpaired, and after pairing that secret locks the signing key.

**Cost.** A standby must be created again.

**Test.** `tests/operations/test_replacing_secrets.py`, seen to fail without the fix.
