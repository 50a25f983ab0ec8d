# Synapse dropped our message that merged a late event

**Found by** an independent tester of clients and federation, a model: `merge_of_late_event_dropped_by_synapse`.

**How it showed.** A third server's late message, whose parent we had compacted, reached us before it reached a Synapse. Our member answered. Synapse dropped the answer, and lacked it until our next event in the room.

**Cause.** `/get_missing_events` leaves out an event with a compacted parent, so Synapse could not get our answer's parent. It had already answered 200.

**Fix.** When that happens to an extremity of ours, the room is set aside for that server as if it had refused the event. So it is sent again after 15 s, and at growing intervals for as long as the server asks in vain.

**An option that lost.** Listing the parent anyway works only if the server has the compacted grandparent, which we cannot know. If it has not, its pull fails, and our later events could fail with it.

**Cost.** The message is late by 15 s or more, and needs its parent to come from that parent's own server.

**Test.** `tests/federation/test_stranded_own_tip.py`. It fails without the fix.
