# The check of zones left a leaving node out

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** While one node of a zone was being removed, another was added there. The zone had four of eight voters, and nothing warned.

**Cause.** Only the layout after the removal was judged.

**Fix.** The layout before it ends is judged too. A node that is being evicted is dead, and does not count.

**Test.** `test_a_leaving_node_counts_in_its_zone_unless_it_is_dead`.
