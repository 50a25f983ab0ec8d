"""Which worker owns each shard, and for how long."""
