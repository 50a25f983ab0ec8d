# A locked account kept the stranger's cross-signing keys

**Found by** a model, reading [the lock on lost names](a-restore-freed-members-names.md). It was never released.

**How it showed.** The owner got the account back, and `/keys/query` gave the stranger's master key as theirs.

**Cause.** The lock ended only the password and the devices, with their pushers.

**Fix.** It drops the cross-signing keys in the same step, as closing an account does.

**Cost.** An owner who had registered their own name again must set up cross-signing again.

**What stays.** Account data, key backups and the profile. Whoever is locked may be the owner, whose key backup can be the only copy of their room keys, so erasing it at the lock would lose data.
The admin [now says who it was](a-restore-freed-members-names.md), with `keep_data`. Synapse keeps the old keys until the owner uploads new ones. By reading, an upload that is under way at the lock can still land.

**Tests.** `tests/backup/test_names_that_a_restore_lost.py`, seen to fail without the fix. The expected failure for the keys that other servers keep is `tests/known_bugs/backup/test_peer_keeps_a_strangers_identity.py`.
