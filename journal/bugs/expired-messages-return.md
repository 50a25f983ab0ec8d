# Past the anchor horizon, old messages came back and new ones were hidden

**Found by** an independent tester of rooms, a model: `rooms/expired_messages_return`, `rooms/resent_message_returns_past_horizon` and `rooms/k5_new_event_taken_for_repeat`.

**How it showed.** A late event brought expired messages back, one of them redacted, if an ancestor was dated ahead or was a rejected state event. A redacted message that had come into a gap
was shown whole when its server sent it again. And the queue of a server that had been away got a 200 and was never shown.

**Cause.** A fetched message counted as expired if it looked old and its parents lay behind the horizon. So one odd ancestor decided for all its descendants, and everything old was hidden.
For sent messages, a server's reach came from only its last one, and left out those in gaps.

**Fix.** A cut reads every message that it drops, and keeps each server's greatest depth and date, ours included (`rooms/gaps/last_heard.py`). It keeps them apart for messages that were dated over an hour
after they arrived. Each message is then judged alone: it is hidden only if it is within that reach, and is either as old as the horizon or within the second reach.
A server that sends a hidden message gets an error for it, also if we had fetched it first.

**Cost.** A cut unpacks each message once more: 24 µs of its worker for each, measured once on 30,000 short messages on a busy machine. Table 176 is new, with a row for each room and server.

**What stays.** A message that was overtaken by a later one of its own server, since expired, is the same bytes as a repeat. It gets the error. Cuts by earlier releases kept too little,
so every fetched message that is dated before such a cut is still hidden, and a sent one must be both deeper and newer than the old figures.

**Options that lost.** The reach alone, without the date: it extends to the cut, so it would hide a message that was missed yesterday. Keeping the reach at each write costs a row for each message.

**Tests.** `tests/rooms/test_room_expired_history.py`. `test_nor_can_its_own_server` expected silence for a repeat, and now expects the error.
