"""Answering other servers' reads. The shard's side is `cairn.rooms.serving`."""
