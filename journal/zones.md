# Zones

**Problem.** Nothing told an operator whether a rack could be lost. With three zones of four, three in eleven of a lost zone's shards also lost their standby, and had to be restored from the vault.

**Choice.** The roster maps nodes to zones. Only standbys are placed by them: every write and every stripe already survives any minority of the nodes.

| Option that lost, by reasoning | Why |
|---|---|
| A zone in each node's entry | A supervisor stops when its entry changes, so naming zones would restart the cluster |
| A setting on each machine | A node that is down could not say where it is, and nothing could refuse a layout |
| Count a node with no zone as a zone of its own | The status would promise what nobody had said |
| Refuse an eviction that leaves a zone too large | Evicting d dead nodes lowers the minority by at most d, and they had used that up. So an eviction never makes a zone harder to lose |

A zone that was already too large could at first grow with no refusal, though an eviction can leave such a zone with nobody's consent. A tester, a model, found that. A change must now leave the zone no worse.
That tester also added, evicted, returned and replaced a node with a zone, and moved and restored the server into clusters with other zones, all idle. Each kept the right zones.

Slow links are still judged against all nodes, and not for each pair of zones. Zones with real delays between them have not been tried.
