"""Keeping apart what different rooms put in the caches of a process."""

from itertools import count

_owners = count(1)


def new_owner() -> int:
    """A number to add to an event number, or pair with a key, to make it unique in the process.

    A reopened room gets a new one, so it can never see what a failed commit left in a cache.
    """
    # Scattered, as consecutive ones would give the keys of different rooms the same hashes.
    return next(_owners) * 0x9E3779B97F4A7D % (1 << 56) << 64
