"""The state machine for the rooms of one shard."""
