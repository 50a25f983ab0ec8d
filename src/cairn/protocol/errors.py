"""Refusals that have a Matrix error code."""

from typing import Any


class MatrixError(Exception):
    """A refusal to show to the caller. It keeps its fields when it crosses between workers."""

    def __init__(
        self, status: int, errcode: str, message: str, extra: dict[str, Any] | None = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.errcode = errcode
        self.message = message
        self.extra = extra or {}

    def __reduce__(self) -> tuple[Any, ...]:
        return MatrixError, (self.status, self.errcode, self.message, self.extra)


def forbidden(message: str) -> MatrixError:
    return MatrixError(403, "M_FORBIDDEN", message)


def not_found(message: str, extra: dict[str, Any] | None = None) -> MatrixError:
    return MatrixError(404, "M_NOT_FOUND", message, extra)


def bad_json(message: str) -> MatrixError:
    return MatrixError(400, "M_BAD_JSON", message)


def invalid_param(message: str) -> MatrixError:
    return MatrixError(400, "M_INVALID_PARAM", message)


def missing_param(name: str) -> MatrixError:
    return MatrixError(400, "M_MISSING_PARAM", f"Missing parameter: {name}")


def too_large(message: str) -> MatrixError:
    return MatrixError(413, "M_TOO_LARGE", message)


def retry_later(message: str, after_ms: int) -> MatrixError:
    """The one refusal that every stock client waits out and retries."""
    return MatrixError(429, "M_LIMIT_EXCEEDED", message, {"retry_after_ms": after_ms})
