"""The state machine for the accounts of one shard."""
