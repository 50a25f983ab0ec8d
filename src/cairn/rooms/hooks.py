"""Extension points between the readers of a room. Those of a write are listed in `indexers`."""

from typing import Generic, TypeVar

F = TypeVar("F")


class Hook(Generic[F]):
    """Decorate a function with a hook to have it called."""

    def __init__(self) -> None:
        self.observers: list[F] = []

    def __call__(self, observer: F) -> F:
        self.observers.append(observer)
        return observer
