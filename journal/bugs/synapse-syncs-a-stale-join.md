# A Synapse's sync kept a room after a kick that it had stored

`test_an_open_invite_that_the_room_overtakes_is_withdrawn` failed now and then while it set its scene: a Synapse's user joined and was kicked at once, and their sync still had the room a minute later.
In a loop on busy cores, 2 of 17 runs failed. Another 853 bare joins and kicks did not, so the window is narrow.

**Cause.** Both times, by Synapse's log, it began to handle the kick in the 10 to 20 ms before it cleared the room's partial-state flag. It then stored the kick, and logged that it was no longer in the room.
So the kick was delivered and accepted, and the stale sync is Synapse's own. We did not trace it further. Our first guess, that the kick had been lost, was wrong.

**Fix.** The test now lets Synapse fetch the whole state before that first kick. Its assertions are unchanged. The loop then passed 62 of 62 runs.

**A second reading.** A model checked both tests that now wait. Synapse's `/state` does block until it has the whole state, and the kick only sets the scene, so they are as strict as before.
It searched the other tests that kick or ban beside a real Synapse. Only `test_what_happened_while_synapse_was_written_off_takes_effect` removes a Synapse's user who has joined over federation. It could stop Synapse in the middle of the fetch, and so meet the ban on its return.
That test now waits too. So does the "join and leave" case above, whose own leave could fall in the same moment. Neither had been seen to fail. No test now removes a user during that fetch.

The kick during that fetch is kept in `tests/membership/test_late_transactions.py`, which checks what Synapse has stored.

**A later attempt** (`synapse-clients-miss-events`). Proxies held both the kick and Synapse's request for the state, and released the kick from 30 ms before that request to 120 ms after it.
In all 429 tries Synapse stored the kick, its user's sync had the leave, and a fresh sync no longer had the room. With a second Synapse in Cairn's place, that user's sync hung in 22 tries of 22.
The other half of that entry [comes from the protocol](what-synapse-does-no-better.md#events-that-a-synapses-clients-never-sync).
