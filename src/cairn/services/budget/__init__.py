"""Keeping the server inside its disk budget."""
