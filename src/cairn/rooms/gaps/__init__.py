"""Events whose parents are missing or compacted, and what changes when those arrive."""
