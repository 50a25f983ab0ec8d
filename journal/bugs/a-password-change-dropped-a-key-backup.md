# An admin's password change dropped a locked account's key backup

**Found by** an independent tester of fixes, a model.

**How it showed.** After a restore, an owner registered her lost name again, and [was locked](a-restore-freed-members-names.md). The admin API said `"locked": false`, and an ordinary change of her password deleted her key backup.

**Cause.** The field was never filled in, and `logout_devices`, which is true by default, also stood for "drop the data".

**Fix.** `locked` is true for such an account. Setting its password is refused, by either call, unless `keep_data` says what to do. A tool may send `"locked": true` back.

**Cost.** Tools made for Synapse cannot unlock such an account: it takes a request by hand.

**Test.** `tests/backup/test_names_that_a_restore_lost.py`, seen to fail without the fix.
