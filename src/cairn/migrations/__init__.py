"""Numbered steps that convert what earlier releases stored. See `cluster/shard/migrating.py`."""
