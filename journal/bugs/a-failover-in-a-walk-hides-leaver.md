# A failover in a gap's walk hides a departed member's messages

Open, as `hidden-in-gap`. It is what [an earlier fix](walk-into-gap-hides-leaver.md) left, and was reproduced by a developer, a model.

**How it shows.** A gap's last event is sent to us, and the server is killed halfway through fetching its ancestors. After the restart, one of a departed member's three messages is shown. Without the kill, all three are.

**Cause.** The fetched events wait in the inbox, which is durable. That they were fetched is only in memory (`Waiter.was_fetched`), so they then count as sent, and their soft failure stands.

**No fix was tried.** It needs that mark stored with the inbox's rows. Counting every reloaded event as fetched would show sent events that the specification hides.

**Test.** `tests/known_bugs/rooms/test_restart_in_a_walk_hides_leaver.py`.
