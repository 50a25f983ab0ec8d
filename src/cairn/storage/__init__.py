"""Engines, logs and the vault."""
