# `cairn verify --against` blamed a room for a peer that joined late

**Found by** an independent tester of the operator's tools, a model: `backup/verify_against_false_alarm`.

**How it showed.** A peer joined after a room's last cut. Both had the same state, and the command exited with 1.

**Cause.** A room with a checkpoint was compared only at the cut's events, and any error from the peer was a fault.

**Fix.** A room is compared at the cut and at its newest events. An event for which the peer answers 404 is passed over, and a room counts as compared only if one event was.
Other errors are still faults, and so is comparing nothing at all.

**Cost.** One more request for each room that has a checkpoint.

**Test.** `tests/federation/test_verifying_against_a_peer.py`.
