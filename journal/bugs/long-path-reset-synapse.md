# A Synapse reset a room though its path was whole

**Found by** an independent tester, a model: `long_path_resets_synapse`.

**How it showed.** A third server sent 14 messages while a Synapse was away. On its return a ban was lifted everywhere, with or without a cut. Two Synapses do the same.

**Cause.** Synapse fetches ten ancestors of a pushed event, takes a state for the rest, and keeps its old extremity.

**Fix.** That gap gets a [bridge](../bridges-over-a-cut.md) too, if the old extremity would change the room's state. Such gaps are everyday events for Synapse, so one that is harmless at the time gets none, and can still do harm later.

**What lost.** Pushing other servers' events, oldest first, needs no event of ours. But every Cairn in a large room would send a returning server all that it had missed, at 15 events a second, ahead of its own members' new ones.

**Test.** `test_nor_does_a_path_that_is_longer_than_synapse_fetches` in `tests/federation/test_twins_cut_and_uncut.py`.
