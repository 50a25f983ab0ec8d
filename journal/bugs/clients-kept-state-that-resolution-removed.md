# Clients kept state that resolution had removed

**Found by** an independent tester, a model: `known/k23_sync_keeps_removed_state`.

**How it showed.** Resolution removed a member and a topic. A syncing client kept both.

**Cause.** A sync can only set keys, so nothing was sent.

**Fix.** Fronts and shards send a stand-in that means the same as no value: `leave` for a member, the defaults for join rules, visibility, ACLs and power
levels, and otherwise empty content.

**Cost.** Clients hold an event that is in no graph. A shard looks up the key of each event that left the state.

**What remains.** A room that is sent whole, as after a restore, has no stand-ins, since what the client holds is unknown.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
