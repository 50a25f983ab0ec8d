# A block on invites was not read

**Found by** a tester, a model, after a move from Synapse, which obeys `m.invite_permission_config`.

**Fix.** Each route by which an invite comes refuses it, and syncs and pushes leave out those that are stored, as they do an ignored user's. Server notices get through, since they need an invite.

**Cost.** One more call for each invite, and whenever a sync reads a member's preferences.

**Test.** `tests/membership/test_invite_blocking.py`.
