# Fewer shard workers, placed by machine

**Problem.** Twelve 4-core machines ran 24 shard workers. With one worker a node, a trial's workers used 8.8 cores at 5,000 events a second, against 12.0, as each has its own rounds, links and heartbeats.
But the busiest was then 83% full at 3,000/s, and after five deaths only seven would be left.

**Choice.** About twelve workers always run, and supervisors start spares under load. [Storage](../docs/developers/storage.md#spare-workers) has the rules.
