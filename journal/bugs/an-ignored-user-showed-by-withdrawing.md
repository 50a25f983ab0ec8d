# An ignored user was shown by withdrawing an invite

**Found by** an independent tester of the clients' fixes, a model: `clients/ignored_inviter_shows_by_withdrawing`.

**How it showed.** The invite was hidden, but the kick that withdrew it came in both syncs, with its reason.

**Cause.** Only invites were checked against the ignored users.

**Fix.** A user's row notes a leave or ban that ends no stay in the room. If its sender is ignored, syncs show the user's own bare leave instead, and first syncs show nothing.
That covers the twins: a ban of someone who was never there, and the unban. Hiding it altogether lost, as a device may have the invite from before the ignoring.
A member who is kicked by someone they ignore is still told by whom.

**Cost.** One field at the end of a stored row. Withdrawals from before the upgrade lack it, and show as they did.

**Test.** `tests/client/test_ignored_inviters.py`, seen to fail without the fix.
