# A Synapse that had purged its history refused all our later events

**Found by** a tester, a model, on a real Synapse. 0.7.0 has it too.

**How it showed.** Our member spoke while Cairn and a Synapse were apart, and the Synapse then purged its history past that depth. It refused that message, and those that followed it.

**Cause.** After a purge, Synapse asks `/get_missing_events` for nothing below the purge, and still refuses an event whose parent it lacks. Cairn obeyed `min_depth`. Synapse ignores it when it answers, so two Synapses never meet this.

**Fix.** The parents of the events asked about are given whatever their depth. The fork is then resolved as the specification says, on both servers.

**Test.** `test_a_parent_is_given_though_it_is_below_the_least_depth`.
