"""Work that spans shards. It runs in front workers."""
