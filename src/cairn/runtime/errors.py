"""Faults that are no bug, and so are logged without a traceback."""


class Unavailable(Exception):
    """A part of the cluster did not answer. A write that fails this way may have happened."""


class Explained(Exception):
    """Its message tells the operator the cause and the remedy."""
