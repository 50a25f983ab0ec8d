# Four changes to accounts were not whole

**Found by** a tester of access, a model, as leads. Tests then showed each.

| How it showed | Cause | Fix |
|---|---|---|
| An admin's `PUT` with too long a name got a 400, but made the account | The name was checked at its own step | It is checked first |
| A status message survived an erasure, and came back at a reactivation | It is kept by a layer that closing an account did not reach | Closing tells that layer, and a migration deletes the old ones |
| A closed account stayed invited to its notices | That invite cannot be declined | The server withdraws it |
| A password confirmed a request though it was reset during the check | The hash was read before the wait for a turn | It is read again afterwards |

**Not changed.** Overlapping requests with one `send_attempt` can each send a mail. Noting the attempt first would lose the mail in a crash.

**Tests.** `tests/accounts/test_whole_changes_of_accounts.py`.
