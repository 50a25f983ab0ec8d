"""Faults of storage."""


class Unavailable(Exception):
    """A part of the cluster did not answer. A write that fails this way may have happened."""


class EngineCorrupt(Unavailable):
    """An engine can no longer be trusted, and refuses every call until it is reopened, empty."""
