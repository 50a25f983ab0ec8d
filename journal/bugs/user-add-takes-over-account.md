# `cairn user add` replaced a member's password

`backup/user_add_takes_over_account`, found by an independent tester of backups, a model.

**How it showed.** While her shard was away, or while the command waited for a password, it signed her out, set a new password and said "Created".

**Cause.** It took any answer but 200 for "no such user", and then used the call that creates or changes.

**Fix.** It makes one call that only creates, `POST /_cairn/admin/v1/users`. A new admin is now made in one write, also by Synapse's call.

**Test.** `tests/node/test_adding_a_user.py`.
