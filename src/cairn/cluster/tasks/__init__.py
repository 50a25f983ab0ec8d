"""Durable work that a shard leaves for a front."""
