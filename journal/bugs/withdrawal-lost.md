# The withdrawal of an invite got a 200 and was lost

**Found by** independent testers, all models: `federation/withdrawal_lost_beside_edu`, `federation/withdrawal_lost_in_failed_join` and `clients/other_moderator_cannot_withdraw_invite`.

**How it showed.** The invite stayed in `/sync` if its withdrawal came beside a to-device message and our last member's kick, or during a join that failed, or from another moderator.

**Cause.** The front ended the invite on seeing the shard's "not in the room". Events that were set aside, or kept for a join, never brought that answer. And only the inviter was believed.

**Fix.** The room's shard posts `end_pending` to the user's, wherever no room will judge such an event (`rooms/membership/withdrawals.py`). Any user of the inviter's server is believed, since that server could sign for the inviter.

**Cost.** A new kind of message between shards.

**What stays.** Without the room's state, a moderator on a third server cannot be told from a stranger.

**Tests.** The three with "withdraw" in their names, in `tests/federation/test_crossed_handshakes.py`.
