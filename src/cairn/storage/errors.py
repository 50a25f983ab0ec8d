"""Faults of storage."""

from cairn.runtime.errors import Explained, Unavailable


class UnknownFormat(Explained, ValueError):
    """Stored data that only a later release can read. It is left as it is."""

    def __init__(self, what: object, found: int, known: int) -> None:
        super().__init__(
            f"{what} has format {found}, and this release reads {known}. "
            "Run the release that wrote it, or a newer one."
        )


class EngineCorrupt(Unavailable):
    """An engine can no longer be trusted, and refuses every call until it is reopened, empty."""
