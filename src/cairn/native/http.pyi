from collections.abc import Callable
from typing import Any, final

@final
class RequestReader:
    """Has the callbacks of an `httptools.HttpRequestParser`. An error in one refuses the request.

    At the end of each head, it appends this to `requests`:

        new_request(connection, method, target, version, headers, keep_alive)

    The body then goes to the request's `unread` and `unread_bytes`, and its end sets `is_whole`.
    A head may have 100 different headers, whose names are put in lower case.
    """

    head_bytes: int
    """The caller adds to it. Each whole head, and each piece of a body, sets it to zero."""

    def __init__(
        self, new_request: Callable[..., Any], connection: object, requests: list[Any], /
    ) -> None: ...
    def use_parser(self, parser: Any, /) -> None: ...
    def stop(self) -> None:
        """Drop what has come of a head, and let go of the parser and the connection, for good."""
    @property
    def parser(self) -> Any: ...
    @property
    def headers(self) -> dict[bytes, bytes]:
        """Of the head that is arriving."""
    @property
    def arriving(self) -> Any:
        """The request whose body is arriving, or None."""
    @property
    def upgrade(self) -> tuple[bytes, dict[bytes, bytes]]:
        """The target and headers of a head that asked for an upgrade, and so made no request."""

def is_hung_up(descriptor: int, /) -> bool:
    """Whether a socket's other end has closed it, even if input is still unread."""
