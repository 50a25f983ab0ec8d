# Redacted power levels split a room's state after a move from Synapse

**Found by** an independent tester of moves from Synapse, a model: `redacted_levels_split_state`.

**How it showed.** Power levels were redacted shortly before the move. A later fork resolved differently here and on a peer.

**Cause.** Resolution uses an auth event's whole form for some days after its redaction, as Synapse does. The import passed only the redacted form.

**Fix.** A state event that was redacted lately brings its whole form, which is kept for the rest of those days. Passing every event whole lost: indexers would have stored redacted text.

**Cost.** No repair: the forms are not here, and they would have expired within five days.

**Test.** `test_a_fork_under_redacted_power_levels_resolves_as_on_a_peer` in `tests/importing/test_redactions_move_in.py`, which failed without the fix.
