# Zones

**Problem.** Nothing told an operator whether a rack could be lost. With three zones of four, three in eleven of a lost zone's shards also lost their standby, and had to be restored from the vault.

**Choice.** The roster maps nodes to zones. Only standbys are placed by them: every write and every stripe already survives any minority of the nodes.

| Option that lost, by reasoning | Why |
|---|---|
| A zone in each node's entry | A supervisor stops when its entry changes, so naming zones would restart the cluster |
| A setting on each machine | A node that is down could not say where it is, and nothing could refuse a layout |
| Count a node with no zone as a zone of its own | The status would promise what nobody had said |
| Refuse an eviction that leaves a zone too large | Evicting d dead nodes lowers the minority by at most d, and they had used that up. So an eviction never makes a zone harder to lose |

Slow links are still judged against all nodes, and not for each pair of zones. Zones with real delays between them have not been tried.
