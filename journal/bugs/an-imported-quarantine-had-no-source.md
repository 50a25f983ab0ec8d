# An imported quarantine was lifted by releasing another file

**Found by** an independent tester of the import's fixes, a model: `imported_quarantine_has_no_source`.

**How it showed.** Releasing one of two files with the same bytes let new uploads of them through. A released remote file stayed hidden.

**Cause.** The import hid the bytes without recording which media had asked for that.

**Fix.** It makes the call that a live quarantine makes.

**Cost.** Quarantines that 0.6.0 imported are like its others.

**Test.** `test_imported_bytes_stay_hidden_until_their_last_quarantine_is_lifted` in `tests/importing/test_flags_keep_their_meaning.py`, which failed without the fix.
