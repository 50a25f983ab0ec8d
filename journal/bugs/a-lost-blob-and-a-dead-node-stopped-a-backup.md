# With a lost blob and a node down, a continuous backup fell behind for good

**Found by** an independent tester, a model: `lost_blob_and_dead_node_stop_backup`.

**How it showed.** Registrations got a 503. No release had this.

**Cause.** [A lost blob](one-lost-blob-stopped-all-backups.md) is asked for each minute, and with a node down the vault cannot say that it is missing.

**Fix.** It stays lost until it has been read.

**Test.** `test_a_blob_that_is_known_to_be_lost_is_not_awaited_from_a_dead_node` in `tests/backup/test_confirmed_means_restorable.py`. It failed without the fix.
