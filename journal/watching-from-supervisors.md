# Supervisors keep the counts

**Problem.** Any node must report on the whole cluster, most of all when the cluster is broken. Fronts
are many, share a port and take no calls, so a scrape reaches one of them by chance.

**Options.** Only the last was built; the others were reasoned about.

| Option | Against it |
|---|---|
| `prometheus_client` counters in each process, in its multi-process mode | A lock and a label look-up for each request. Files outside the budget. Covers one machine, and gives no history for plots |
| Fronts write their counts to a shard | Commits on an idle server, and no figures without a majority, which is when they are wanted |
| Counts in the heartbeat | Every worker reads every heartbeat three times a second |
| Plain integers in each worker, handed to the node's supervisor once a second | A node's history dies with it. A second's counts are lost if a worker crashes |

**Choice.** The last. The library is used only to write the text format. Counting a request costs
260 ns (`timeit` of `Timing.note` with its look-up and two clock reads, on a loaded machine). With one
node of three killed and one paused, the survivor still gives metrics and `cairn status` names both.

Figures that need every room (largest rooms, layers, history depth) are not maintained as events
arrive, which would tax the hot path for the sake of a page that is mostly closed. They are surveyed on
demand, reused for 20 times as long as the survey took, and served stale, with their date, if the
shards take over 1.5 s. So watching takes about a twentieth of the time of the front that is asked.

**Wrong guess.** The latency plot was linear. In the first trial with a dead node, one wait of over ten
seconds flattened minutes of 20 ms into the axis. It is logarithmic now.
