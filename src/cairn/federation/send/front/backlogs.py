"""What a sender reports to monitoring."""

from msgspec import Struct


class Backlog(Struct):
    """Events that wait for a server which has not been written off."""

    server: str
    events: int
    lag_ms: int
