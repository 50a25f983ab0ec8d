# A malformed or private key in `federation.old_keys` was published

`backup/bad_old_key_stops_federation`, found by an independent tester of backups, a model.

**How it showed.** Synapse refused all our keys. A pasted line of `cairn key export` showed the private seed to anyone.

**Cause.** The setting was never checked.

**Fix.** A node refuses an entry unless it has an `ed25519:` ID, a date in milliseconds, and 32 bytes that are a point of the curve's main subgroup. The message does not repeat the value. One bare seed in sixteen is such a point, and cannot be told from a public key.

**Test.** `test_an_old_key_must_be_a_whole_public_key` in `tests/operations/test_typed_settings.py`.
