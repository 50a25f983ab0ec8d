"""Shard ownership, commit, restore and RPC."""
