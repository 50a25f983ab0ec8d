"""The two ways in which a request to another host fails."""

from typing import Any

from cairn.protocol.errors import MatrixError


class RemoteError(MatrixError):
    """Left uncaught, either kind makes a fitting answer to the client that caused the request."""

    @property
    def is_passing(self) -> bool:
        """Whether it says nothing about what was asked."""
        return True


class Unreachable(RemoteError):
    """No usable answer came. The request may have taken effect, and may work later."""

    def __init__(self, host: str, reason: str) -> None:
        super().__init__(502, "M_UNKNOWN", f"{host} gave no usable answer: {reason}")


class NotConnected(Unreachable):
    """The request was never sent, so it may be sent to another address."""


class Refused(RemoteError):
    """The host answered with an error."""

    def __init__(
        self, host: str, status: int, body: dict[str, Any], retry_after_ms: int = 0
    ) -> None:
        # A 401 would make our client drop its own session.
        is_relayed = status in (400, 403, 404, 413, 429)
        errcode = body.get("errcode", "M_LIMIT_EXCEEDED" if status == 429 else None)
        super().__init__(
            status if is_relayed else 502,
            errcode[:255] if is_relayed and isinstance(errcode, str) else "M_UNKNOWN",
            f"{host} answered {status}: {str(body.get('error', ''))[:500]}",
            {"retry_after_ms": retry_after_ms} if status == 429 and retry_after_ms else None,
        )
        self.remote_status = status
        self.body = body
        self.retry_after_ms = retry_after_ms

    @property
    def is_passing(self) -> bool:
        return is_passing_status(self.remote_status)


def is_passing_status(status: int) -> bool:
    """Whether it says that a server is busy or broken, whatever it was asked."""
    return status >= 500 or status in (408, 429)
