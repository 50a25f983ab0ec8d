"""Bridges and other application services. See `docs/bridges.md`."""
