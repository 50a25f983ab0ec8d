"""Giving up a write whose client has hung up before any of it was done.

Such a client repeats its request elsewhere, and goes on to newer writes. A call that was still
being tried would undo those.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_checks: ContextVar[list[Callable[[], bool]] | None] = ContextVar("has left", default=None)
"""A list, so that tasks which the request has started see it emptied."""


@contextmanager
def abandoned_if(has_left: Callable[[], bool]) -> Iterator[None]:
    _checks.set(checks := [has_left])
    try:
        yield
    finally:
        checks.clear()


def is_abandoned() -> bool:
    return any(has_left() for has_left in _checks.get() or ())


def see_through() -> None:
    """Stopping now would leave the request half done."""
    if checks := _checks.get():
        checks.clear()
