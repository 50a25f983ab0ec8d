"""Faults of storage."""


class Unavailable(Exception):
    """A part of the cluster did not answer. A write that fails this way may have happened."""


class EngineCorrupt(Exception):
    """An engine can no longer be trusted. Close it: it will be empty when it is next opened."""
