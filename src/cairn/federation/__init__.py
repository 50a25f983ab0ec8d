"""Talking to remote servers: discovery, keys and signed requests."""
