# An invite hid the messages before a kick

**Found by** an independent tester, a model: `clients/messages_lost_by_kick_and_reinvite`.

**How it showed.** A member who was kicked and invited again between two syncs got only the invite. What was said before the kick never came, and no gap was
marked.

**Cause.** A user's shard keeps one row a room, so the invite replaced the leave. Sync asked the room nothing about an invite, and moved the token on.

**Fix.** For each new invite, knock or remote leave, sync asks the room for a departure after the token. The room is then under `leave` and `invite`, as in
Synapse. Clients read those in different orders, so the timeline ends on the invite. One that no room holds is made from its stripped form. `/keys/changes` had
the same mistake.

**Cost.** An invite in a later sync waits for the room's shard, one call.

**What lost.** Holding the invite for the next reply: a sync with `timeout=0` must show every acknowledged write.

**Test.** `tests/client/test_syncing_across_a_departure.py`.
