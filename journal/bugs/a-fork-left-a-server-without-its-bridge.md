# A fork left a server without its bridge

**Found by** a tester, a model, with a real Synapse. A member's new name and a moderator's ban had happened to cross.

**How it showed.** The moderator was demoted later in the Synapse's absence. Cairn made no [bridge](../bridges-over-a-cut.md), and the Synapse's next event lifted the ban on both servers.

**Cause.** The plan climbs by event number, and skipped a state event that was on another fork than the last span. A ban that is skipped loses to the demotion, so no later step was exact.

**Fix.** Before a step is given up, the spans cite the events that it would lose, newest first, wherever that keeps them. Each is tried once.
Of 60 random rooms with forks of two or three branches, 21 got no exact bridge before, and none after.

**A second cause.** Each repeated join in a bridge was dated 1 ms after the last. Twelve of them outdated a name that the member had set a few milliseconds later, and the bridge was thrown away. Now only the first adds 1 ms.

**Tests.** `test_a_ban_beside_another_state_event_is_not_lost` and the one after it, in `tests/rooms/test_bridges.py`.
