"""Fetching the parents, auth events and state that a room lacks."""
