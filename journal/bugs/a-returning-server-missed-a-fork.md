# A server that a crossing join brought back missed the other side of the fork

**Found by** a tester of stress, a model, as a likely cause of `servers-disagree-after-crossing`.

**How it showed.** We kicked a server's last member, lifted a ban and spoke, while another of its users joined there. The join brought that server back, but it had been sent only the kick. It kept the ban and lacked the message, with no mark, until an event cited them.

**Cause.** In a quiet room that event is the merge which follows a minute of disagreeing extremities. Its timer was in memory, and ran only while the room was open. With a Cairn or a Synapse as that server, the two agreed 60 s after the join, or 60 s after our restart if there was one.

**Fix.** From level 8, a server that enters a room beside a fork leaves a row, in the step that stores its join (`rooms/late_joiners.py`). The merge is due after two seconds if we had put that server out, and otherwise after the minute, which nearly always sees the fork cited anyway.

**What lost.** Sending it our extremities again: a server is owed one such event a room, which may be a removal. Merging at once for every newcomer: each join that races a message would cost an event.

**Cost.** Where none of our members may send an empty event, or a merge could reset the state, it stays owed, and is tried each minute.

**Tests.** `test_a_server_that_a_crossing_join_brings_back_gets_what_it_missed`, and `tests/rooms/test_merges_owed_to_servers.py`.
