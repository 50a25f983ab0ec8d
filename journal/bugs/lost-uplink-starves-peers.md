# A node with no route to other servers kept its share of them

**Found by** an independent tester of the core, a model: `record/lost_uplink_starves_peers`.

**How it showed.** One node of three lost its route out. Four of twelve healthy servers got nothing for as long as that lasted.

**Cause.** Lanes and duties went round every live front. A sender saw that its own network was down, and only excused its servers for it.

**Fix.** Such a front says so when it asks for the view, and lanes and numbered duties go round the others. After a minute it tries them again for 10 s. If every front says so, all keep theirs.

A second tester, a model, showed that servers which took 8 s to answer moved the lanes too, and got each transaction four times. So only attempts that have failed count.

**Cost.** While the fault lasts, those servers wait 10 s in every 70. Three servers that die at once, with none other being asked, move lanes needlessly.

**With fewer than three servers** a front noticed nothing, since one dead server looks the same (`node-without-uplink-keeps-duties`). From level 8, any failed request that no answer follows for 5 s makes the front ask another node to try that server (`federation/uplink.py`).
If that works, and its own tries of that server and of the last one to answer do not, it stands aside. It repeats the proof every 5 s, and returns as soon as anyone answers it.
Standing aside for every silent server lost: each dead peer of a quiet cluster would move the lanes round all fronts, and start its patience again each time.

**What remains.** A member's request that reaches that node and needs another server gets a 502. Failing `/ready` lost, as a server that answers only one node could then steer all clients to it.

**Test.** `tests/federation/test_a_front_that_is_shut_in.py`, seen to fail without the fix.
