# An invite stayed hidden after its sender was no longer ignored

**Found by** a tester, a model, and listed as `unignored-invite-never-syncs`.

**How it showed.** A running device never got the invite, though a new one did.

**Cause.** Its token had passed the row while that was hidden.

**Fix.** Storing the list gives those invites new positions. A front that has such a row first brings its copy of the list up to date.

**Options that lost, and what stays.** Sending every invite again whenever a token's mark of preferences differs would do so at each change of a push rule.

**Test.** `tests/client/test_ignored_inviters.py`, `test_their_invite_comes_once_they_are_no_longer_ignored`.
