# One join closed its shard for ever

**Found by** an independent tester of the known bugs, a model: `known/k38_join_in_inbox_closes_shard_for_ever` and `known/k38_seventeenth_join_closes_shard`.

**How it showed.** In an unencrypted room with 9,000 open invites, the 17th member's join closed the shard at every try. From the inbox it did so three times a second, also after a restart.

**Cause.** At 17 members a room stops tracking devices, and it deleted a row and posted a message for each member and invitee in the join's own step. That passed the limit of a step.
The limit was checked only after the atomic write had returned, so the failure was never counted against the event.

**Fix.** The join posts one message, whose operation does that work with pauses (`untrack_members`). A shard that was stuck takes the join at its next opening.
`Shard.atomically` now checks the size itself, and any other error that closes the shard while a remote event is judged is counted too. So after two closings the event is refused.

**Twins.** A device change was posted to all its user's rooms in one step, and past 1,000 rooms now pauses too. The other indexers are bounded: a step has at most 128 changes of state, and `hand_over` 1 MiB.

**Cost.** Two new outbox messages. Past 1,000 rooms, the reply to a device change no longer waits until every room has it.
An acknowledged event that closes the shard twice is lost, behind a gap, and the count starts again with each process.

**Options that lost.** A table and a job, as for enrolling members: the outbox is already a durable queue.

**Test.** `tests/rooms/test_room_half_done_writes.py`.
