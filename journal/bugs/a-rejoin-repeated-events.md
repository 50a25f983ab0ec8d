# A rejoin repeated events

**Found by** an independent tester, a model: `clients/rejoin_repeats_events`.

**How it showed.** After a leave and a join, the next sync repeated the room's last events.

**Cause.** Any new join was read as if the device had nothing of the room.

**Fix.** For one who was in the room before, the timeline starts at the token, with the whole state. It is `limited` unless they were still joined at the token.
A token can pass a join before the user's shard hears of it, so the timeline never starts after the join.

**Its twin.** A second tester, also a model, found that a join and a kick between two syncs did the same under `leave`
(`clients/departure_repeats_history`). Both now ask one function whether the device may hold events.

**Cost.** One more read of a past state for each join.

**Test.** `tests/client/test_syncing_across_a_departure.py`.
