"""Telling clients what has changed, from what shards push to this front."""
