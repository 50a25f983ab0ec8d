# Devices held more messages than were noted, and missed their redactions

**Found by** an independent tester, a model: `unnoted_fetch_misses_redaction` and `hidden_room_misses_redaction`. A developer had listed a third case as `bundled-event-gets-no-stand-in`.

**How it showed.** A device kept a redacted text that it had got from a push, a second sliding connection, a bundle, or a fetch after a kick. So did one that had sent or fetched it in a room outside its sliding window.

**Cause.** A device was told only of what it had synced or sent, or [was noted to have fetched](a-fetched-message-got-no-stand-in.md). Each way of reading needed its own note, and some ways never reach the room's shard.
A room that a connection had never been sent was owed redactions only from the latest token, which moves on while the room is hidden.

**Fix.** The notes and their table are gone. A device may hold whatever its member can see. A room that it has never been sent owes it the redactions since its member's first member event, or since its sliding connection began if that is later.

**Option that lost.** One more note, for bundles, was built and passed its test. The tester's four other ways showed that the list has no end.

**Cost.** A device that slept through a wave of spam gets a stand-in for each message, 1,000 to a reply, as a front's tails already gave. Each takes a lookup on the shard. It was not timed. Reads no longer write a row.

**Tests.** `test_a_device_hears_of_the_redaction_of_all_that_it_could_have_read`, `..._saw_only_in_a_bundle_was_redacted` and `test_so_has_one_that_was_never_sent_but_only_from_the_connections_start` failed without it.
Two older tests asserted that a message in the gap gets no stand-in, which is the bug. They now expect it, in exact lists.

**What stays.** In the tester's 600 random histories 14 still fail. Each reads from outside the room, as a guest of a world-readable room or as an invitee: `outsider-misses-redaction`.
Telling every newcomer of all redactions since the anchor horizon would close that, and put thousands of stand-ins into each join of a large public room.

**Verdict on that remainder.** The specification owes a `limited` timeline none of the events before it, and the redaction is there for whoever pages back. Synapse gives the same reply. `tests/client/test_synapse_syncs_alike.py` runs the story against both.
