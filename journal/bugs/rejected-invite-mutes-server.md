# One rejected invite hid all later messages of another server

**Found by** an independent tester of the fixes, a model: `rooms/unsigned_invite_mutes_server`. It came with [judging each old message alone](expired-messages-return.md), and was never released.

**How it showed.** Any server sent a third-party invite in another's name, with a huge depth and date. Once that was cut and the room had an anchor horizon, the named server's messages were not shown.

**Cause.** Rejected state events are stored as messages, so they counted in their sender's reach. Such an invite is the one event that needs no signature of its sender's server.

**Fix.** `last_heard` leaves state events out. They are never hidden anyway. It costs nothing.

**Test.** `test_a_rejected_invite_in_a_servers_name_hides_none_of_its_messages` in `tests/rooms/test_room_expired_history.py`.
