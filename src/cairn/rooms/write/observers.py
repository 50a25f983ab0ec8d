"""For the indexers that `rooms.indexers` does not list yet."""

from collections.abc import Callable
from typing import Any, TypeVar

from cairn.rooms.hooks import Hook as Hook
from cairn.rooms.store.indexing import INDEXERS, Change

F = TypeVar("F", bound=Callable[..., None])


def _adding_to(change: Change[Any, ...]) -> Callable[[F], F]:
    def add(indexer: F) -> F:
        change.indexers.append(indexer)
        return indexer

    return add


on_state_change = _adding_to(INDEXERS.state_changed)
on_event = _adding_to(INDEXERS.event_added)
on_gap_hidden = _adding_to(INDEXERS.gap_hidden)
on_redaction = _adding_to(INDEXERS.redacted)
