# `cairn verify --against` failed on a room that we had left

**Found by** an independent tester of the core, a model.

**How it showed.** Our only member left one of two rooms of a peer. The command exited with 1, as the peer answered 403.

**Cause.** A room was compared if the peer was in it, whether or not we were.

**Fix.** It is compared only if both are. Its own bytes are still checked, and a 403 in a shared room is still a fault.

**Cost.** None.

**Test.** The second in `tests/federation/test_verifying_against_a_peer.py`.
