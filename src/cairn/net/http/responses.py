"""Writing a reply to its connection."""

from collections.abc import AsyncIterator, Sequence
from email.utils import formatdate
from http import HTTPStatus

from cairn.net.http.request import PIECE_PATIENCE_S, HttpRequest
from cairn.runtime.clock import monotonic_s, wall_s

Headers = Sequence[tuple[str, str]]
Answer = tuple[int, Headers, bytes | AsyncIterator[bytes]]

_BODILESS = (204, 304)
_REASONS = {status.value: status.phrase for status in HTTPStatus}


class Heads:
    """Makes all of a head but the line that frames the body. Nearly all of a second's are equal."""

    def __init__(self) -> None:
        self._latest: tuple[int, Headers, bool, int] | None = None
        self._text = b""

    def make(self, status: int, headers: Headers, is_last: bool) -> bytes:
        wanted = (status, headers, is_last, int(wall_s()))
        if wanted != self._latest:
            self._text, self._latest = _head(*wanted), wanted
        return self._text


def _head(status: int, headers: Headers, is_last: bool, second: int) -> bytes:
    lines = [f"HTTP/1.1 {status} {_REASONS.get(status, '')}"]
    lines += [f"{name}: {value}" for name, value in headers if name.lower() != "content-length"]
    if not all(map(str.isprintable, lines)):
        raise ValueError("A header holds a control character")
    lines.append(f"date: {formatdate(second, usegmt=True)}")
    if is_last:
        lines.append("connection: close")
    return "\r\n".join([*lines, ""]).encode()


def whole(request: HttpRequest, status: int, head: bytes, headers: Headers, body: bytes) -> bytes:
    if status in _BODILESS:
        return head + b"\r\n"
    length = len(body)
    if request.method == "HEAD":
        length, body = _stated_length(headers) or length, b""
    return b"%bcontent-length: %d\r\n\r\n%b" % (head, length, body)


def _stated_length(headers: Headers) -> int | None:
    return next((int(value) for name, value in headers if name.lower() == "content-length"), None)


async def stream(
    request: HttpRequest, head: bytes, headers: Headers, body: AsyncIterator[bytes]
) -> None:
    connection, request.is_dispensable = request.connection, True
    length = _stated_length(headers)
    is_chunked = length is None and not request.is_legacy
    framing = b"" if length is None else b"content-length: %d\r\n" % length
    sent = 0
    try:
        connection.write(head + (b"transfer-encoding: chunked\r\n" if is_chunked else framing))
        connection.write(b"\r\n")
        if request.method == "HEAD":
            return
        async for chunk in body:
            sent += len(chunk)
            if length is not None and sent > length:
                break
            if chunk:
                connection.write(b"%x\r\n%b\r\n" % (len(chunk), chunk) if is_chunked else chunk)
            del chunk  # Only the connection's copy is counted.
            deadline_s = monotonic_s() + PIECE_PATIENCE_S
            while connection.is_full or not connection.is_open:
                await connection.progress(deadline_s)
        if length not in (None, sent):
            raise ValueError("The body is not of the length that was declared")
        if is_chunked:
            connection.write(b"0\r\n\r\n")
    finally:
        if close := getattr(body, "aclose", None):
            await close()
