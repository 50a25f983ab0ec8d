"""An owned shard, and how state machines declare their data and work on it."""
