"""The one fault that is worth retrying."""


class Unavailable(Exception):
    """A part of the cluster did not answer. A write that fails this way may have happened."""
