# A late event on a compacted parent kept our answer, and all earlier history, from other servers

**Fixed.** Two finds by a tester of federation, a model.

**How it showed.** A returning server's message cited a compacted event. If it also cited the newest one, other servers could page back no further. And a Synapse that lacked the late message dropped our answer at each of nine pushes.

**The cause.** Lists leave out an event with a compacted parent, and did not visit its other parents. The answer was repeated until the late message should come by another way, and there was none.

**The fix.** Lists go on with the other parents, and `/backfill` gives such an event when it is named. When a list strands our newest event, a member sends a dummy event. Synapse then pulls the answer as a parent, for which it needs only the late message and the state there.

**Options that lost,** by reading Synapse's code. Listing the late message makes Synapse back off from it, and then from its children. Fetching the compacted parent again needs its server to be there.

**What is left.** Where no member of ours may send a dummy event, as after the last one's leave, the event is only repeated.

**Test.** `tests/federation/test_stranded_own_tip.py`. Its old test, of the repeat, now forbids dummy events.
