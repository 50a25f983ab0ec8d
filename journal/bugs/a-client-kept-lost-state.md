# A client kept state that a restore had lost

**How it showed.** A room got its first topic after the backup. After the restore, a device still showed that topic.

**Cause.** A sync can only set keys, and the restored server has no record of that one.

**Fix.** A room that is sent whole to a token from a lost future has a stand-in for each unset setting that clients display and that a stand-in clears.

**What no server can do.** Any other key, such as a widget or a member who joined only in that future, stays with the client. The server has the backup and the token. A token must fit in a URL, and a lost future can set any number of keys, so two futures with different keys leave the same token. No field of a sync says "forget the rest".
Ending the session for good would, and would also delete the device's encryption keys. Synapse clears no key at all.

**Tests.** `test_a_restore_takes_back_what_it_lost`, and the same story against Synapse in `tests/client/test_synapse_syncs_alike.py`.
