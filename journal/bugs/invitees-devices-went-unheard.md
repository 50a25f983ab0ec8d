# Nobody heard of an invitee's new device

**Found by** a tester of clients, a model, with matrix-js-sdk.

**How it showed.** A user changed phones between an invite to an encrypted chat and their join. The next message was encrypted for the signed-out phone, and not for the new one.

**Cause.** A user's device changes went only to the rooms that they had joined.

**Fix.** From level 7 they also go to those that have invited the user, who is not `left` while an invite stands. A migration adds and announces the open invites.

**An option that lost.** Counting an invite as a shared room would let anyone see a user's presence by inviting them.

**Cost.** A row, and two messages between shards, for each invite. Between servers that share no joined room nothing changes, as the protocol sends them no updates. A change in the instant before the invite reaches the user's shard is missed.

**Test.** `tests/client/test_devices_of_invitees.py`.
