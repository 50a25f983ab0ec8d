"""Sending to other servers."""
