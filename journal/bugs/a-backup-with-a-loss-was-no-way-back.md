# A backup that lacked a lost blob passed for the way back from an upgrade

**Found by** an independent tester, a model: `way_back_refused_for_one_lost_upload`.

**How it showed.** The backup and `finalize` succeeded, and 0.6.0 then refused that backup as incomplete. No release had this.

**Cause.** [The fix for lost blobs](one-lost-blob-stopped-all-backups.md) wrote its new form at level 6.

**Fix.** It waits for level 7. Before that the backup fails, and says why.

**Wrong guesses.** The old release's refusal was taken to be safe, though it comes after the step that cannot be undone.

**Test.** `test_no_backup_with_a_loss_passes_for_the_way_back` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.
