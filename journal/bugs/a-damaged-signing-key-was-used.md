# A damaged signing key was used

**Found by** an independent tester of the operator's tools, a model: `operations/damaged_key_is_used`. Another showed that a backup took such a key: `review/backup_takes_damaged_key`.

**How it showed.** With one bit of its key file flipped, a node published another key under the same ID, and status said healthy.

**Cause.** Any 32 bytes are a valid key, and the file was compared with nothing.

**Fix.** `cluster.json`, which has a checksum, holds a digest of the key from the cluster's creation. A node, a front, a rotation, a backup and a cutover each refuse a key that differs.
A cluster that was moved into already compares its key with the one handed over, whenever a front starts.

**Cost.** One field. An existing directory takes the digest of the key that it has at the upgrade, so damage from before then is not found.

**Lost.** A digest in the log would find that too. But if the damaged node wrote it first, every sound node would refuse to start.

**Test.** `test_no_node_starts_with_a_damaged_signing_key` in `tests/node/test_charter_damage.py`.
