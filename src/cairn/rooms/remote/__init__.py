"""What a room's shard does for remote servers."""
