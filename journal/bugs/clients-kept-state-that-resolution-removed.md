# Clients kept state that resolution had removed

**Found by** an independent tester, a model: `known/k23_sync_keeps_removed_state`.

**How it showed.** Resolution removed a member and a topic. A syncing client kept both.

**Cause.** A sync can only set keys, so nothing was sent.

**Fix.** Fronts and shards send a stand-in that means the same as no value: `leave` for a member, the defaults for join rules, visibility, ACLs and power
levels, and otherwise empty content.

**Cost.** Clients hold an event that is in no graph. A shard looks up the key of each event that left the state.

Where the state at the client's token is past the anchor horizon, it is sent a stand-in for every key that the room has ever lost. The checker's `state` excuses nothing any more (T6).

**What remains.** A room that is sent as if new, as after a restore, has no stand-ins.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
