# A restored room did not ask a server that had accepted its invite

**Found by** an independent tester of the operator's tools, a model: `restore_ignores_invited_peer`.

**How it showed.** A direct chat was backed up with the other side only invited. After the restore they stayed invited, lost messages stayed away, and new ones got a 200 and were not sent to them.

**Cause.** Only a room with another joined server counted as shared, and only those servers were asked.

**Fix.** Up to five servers with an invited user count too (`expected_servers` in `rooms/write/after_restore.py`). One that has not joined answers 404, which ends the wait.

**Cost.** If such a server is away, sends to that room wait for a minute after a restore, and registration for up to an hour, as for any peer. That delay ends by itself, whereas the bug left acknowledged messages unsent.

**Undone for knocks.** A server that had only knocked was asked too, and so learned the IDs of up to 20 members of a private room (`restore_names_members_to_knocker`, by an independent tester of fixes, a model). An invited one could join and see them anyway.

**Limit.** A server that the backup does not name, or only as knocking, is not asked. That room catches up with its next event.

**Test.** `tests/backup/test_invites_accepted_since_the_backup.py`, which failed without the fix. The tester's script, with Synapse, now passes.
