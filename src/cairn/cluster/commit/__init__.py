"""From a shard's writes to the log and the vault, and back into a copy of the shard."""
