# A move from Synapse quarantined a protected upload

**Found by** an independent tester of moves from Synapse, a model: `protected_upload_quarantined`.

**How it showed.** A protected file gave 404, because a spammer's copy of it was quarantined.

**Cause.** The quarantine went by content, and the flag was never read.

**Fix.** The flag is copied, followed and compared. It spares the file from a quarantine by content.

**Cost.** No repair, as the flag was not stored.

**Test.** `test_a_protected_upload_is_served_though_its_bytes_are_quarantined` in `tests/importing/test_flags_keep_their_meaning.py`, which failed without the fix.
