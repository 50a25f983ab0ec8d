"""A room's part of `/sync`: what its shard pushes to fronts, and reads for those behind."""
