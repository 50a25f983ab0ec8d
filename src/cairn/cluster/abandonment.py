"""Giving up a write whose client has hung up before any of it was done.

Such a client repeats its request elsewhere, and goes on to newer writes. A call that was still
being tried would undo those.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from cairn.runtime.clock import elapsed_s

PROMPT_S = 1.0
"""A younger request is not stopped between calls that succeed, since it may have done some work."""

_began_s: ContextVar[float] = ContextVar("began", default=0.0)
_checks: ContextVar[list[Callable[[], bool]] | None] = ContextVar("has left", default=None)
"""A list, so that tasks which the request has started see it emptied."""


@contextmanager
def abandoned_if(has_left: Callable[[], bool]) -> Iterator[None]:
    _checks.set(checks := [has_left])
    _began_s.set(elapsed_s())
    try:
        yield
    finally:
        checks.clear()


def is_abandoned() -> bool:
    return any(has_left() for has_left in _checks.get() or ())


def is_overdue_and_abandoned() -> bool:
    """As after a pause of this process."""
    return bool(_checks.get()) and elapsed_s() > _began_s.get() + PROMPT_S and is_abandoned()


def see_through() -> None:
    """Stopping now would leave the request half done."""
    if checks := _checks.get():
        checks.clear()
