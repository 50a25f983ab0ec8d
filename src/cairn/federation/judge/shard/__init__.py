"""The part that runs on shards."""
