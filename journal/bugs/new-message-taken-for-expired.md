# A message on top of a live event was taken for an expired one

**Found by** an independent tester of the fixes, a model: `rooms/dated_ahead_mutes_server` and `rooms/upgrade_hides_missed_message`. Both came with [judging each old message alone](expired-messages-return.md).

**How it showed.** In a room at the greatest depth, one compacted message from a fast clock hid its server's messages until that date. And within an hour of an earlier release's cut, a fetched parent was hidden.

**Cause.** Only depth and date were judged, and no longer the parents.

**Fix.** A message is shown if a parent that is placed after the horizon is ours, or if both are dated after the horizon's arrival (`expired._has_newer_parent`). Only messages that would be hidden pay for the look-up.

**Option that lost.** The parent's place alone: an old parent that we had missed gets a new place, and would bring its expired descendants back.

**What stays.** A parent whose body is compacted proves nothing. An expired message that was dated ahead returns if it cites another server's event that was also dated ahead, and that we get only now.

**Test.** `test_a_message_on_top_of_a_newer_event_is_shown` in `tests/rooms/test_room_expired_history.py`.
