"""Backups of a running server, and restoring one into an empty cluster."""
