"""Judges a record against each promise. Nothing here talks to a server."""
