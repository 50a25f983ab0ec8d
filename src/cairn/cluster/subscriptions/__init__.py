"""Pushing a shard's changes to the fronts that follow them."""
