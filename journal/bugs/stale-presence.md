# Presence stuck, or went missing

**Found by** independent testers, all models: `clients/online_for_ever_after_failover`, `clients/presence_lost_by_room_failover`, `clients/presence_frozen_in_room`,
`clients/sliding_user_never_online` and `reports/idle_device_hides_active_one`.

**How it showed.** A user stayed online for good after their shard failed over, or after a leave or a room's 17th member. After a room's failover, first syncs lacked its members for 20 minutes.
Sliding sync made nobody online, and an idle laptop hid an active phone.

**Cause.** The user's shard and each room held presence in memory, and neither noticed when the other had lost it or stopped following it. Reports named no device.

**Fix.**

- The user's shard stores each device's state, so its next owner notices the silence. It says `offline` a second time after a minute, as a hint can be lost.
- A room that has lost its copies fetches them from its members' shards when it is next read.
- When a room stops carrying a user, or the reader leaves, the room withdraws the copy. The front says `offline` unless the two share another room.
- Both syncs report by device, also during a long poll. Before, one of five minutes could outlast its report.

A tester of this fix, a model, found two more (`review/remote_status_cleared_by_restart`, `review/stale_presence_on_rejoin`). The row lacked a remote user's status, so a restart
announced that they had none: it now has it. And a remote user stayed online after we had left their last room, where their server tells us nothing: they now go offline.

A lease on each room's copy lost. Renewing it costs a hint for every member and room every two minutes, and would not reach running syncs if both shards failed over.

**Cost.** A row (table 223) is written when a device's state or the status changes, for remote users too. Each room that is read asks its members' shards once for each owner.

**Test.** `tests/client/test_presence.py`. Its failover cases were seen to fail with the row and the fetch taken out, and the others without the fix.

Forgetting remote users [left them offline after a rejoin](presence-after-join.md).

**Since 0.8.0** a withdrawal is [no longer told as `offline`](../presence-in-large-rooms.md).
