# A node with no route to other servers kept its share of them

**Found by** an independent tester of the core, a model: `record/lost_uplink_starves_peers`.

**How it showed.** One node of three lost its route out. Four of twelve healthy servers got nothing for as long as that lasted.

**Cause.** Lanes and duties went round every live front. A sender saw that its own network was down, and only excused its servers for it.

**Fix.** Such a front says so when it asks for the view, and lanes and numbered duties go round the others. After a minute it tries them again for 10 s. If every front says so, all keep theirs.

A second tester, a model, showed that servers which took 8 s to answer moved the lanes too, and got each transaction four times. So only attempts that have failed count.

**Cost.** While the fault lasts, those servers wait 10 s in every 70. Three servers that die at once, with none other being asked, move lanes needlessly.

**What remains.** A front notices only by sending to three servers. With fewer, or if it is not a sender, it keeps its duties. Joins and queries through that node fail until its route is back.

**Test.** `tests/federation/test_a_front_that_is_shut_in.py`, seen to fail without the fix.
