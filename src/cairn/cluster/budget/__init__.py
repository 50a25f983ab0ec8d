"""Reserving disk before it is written: classes of data, their owners, and loans to shards."""
