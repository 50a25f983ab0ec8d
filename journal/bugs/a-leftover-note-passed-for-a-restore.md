# A leftover note made a second restore report success

**Found by** a model, reading [the fix that added the note](an-interrupted-restore-lost-its-settings.md). It was never released.

**How it showed.** A restore died at its very end and left its file `restoring`. The server was started and used. A later `cairn restore` of that backup into that directory said "Restored", and changed nothing.

**Cause.** The note showed that the copy was complete, and was taken to show that the data was still the backup's.

**Fix.** If any shard has had an owner since, the command removes the note and fails, saying that nothing was restored now.

**Cost.** A running standby serves as soon as its seal is lifted. A rerun after that point gets the same refusal, though nothing is amiss.

**Test.** `test_a_server_that_has_run_since_is_not_called_restored_again` in `tests/backup/test_backups.py`, seen to fail without the fix. It plants the note.
