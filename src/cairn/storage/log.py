"""The log: a small, linearizable, durable key-value store with guarded writes."""

from collections.abc import Sequence
from typing import Protocol

import msgspec

from cairn.storage.engine import Row

MAX_COMMIT_BYTES = 8 << 20
"""The most that the keys and values of one `commit` may add up to."""

MAX_COMMIT_OPERATIONS = 4096
"""The most guards, puts and deletes in one `commit`."""


class Change(msgspec.Struct, array_like=True, frozen=True):
    """Writes that happen together, and only if every guard holds."""

    expect: Sequence[tuple[bytes, bytes | None]] = ()
    """Keys and the values they must have. None means absent."""
    put: Sequence[Row] = ()
    delete: Sequence[tuple[bytes, bytes]] = ()
    """Half-open key ranges."""


class Span(msgspec.Struct, array_like=True, frozen=True):
    """The keys with `start <= key < end`, up to `limit` of them (0 for all)."""

    start: bytes
    end: bytes
    limit: int = 0


class Log(Protocol):
    """Every method raises `Unavailable` within about two seconds if it has no answer."""

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        """Try each change on its own guards, in one durable step, and say which applied.

        No change writes a key that another in the same call guards or writes. After
        `Unavailable` the call may still take effect, at any later time that its guards hold.
        """

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        """Read every span at one instant that lies within the call."""

    async def glance(self, spans: Sequence[Span]) -> list[list[Row]]:
        """Like `read`, but the instant may be an earlier one. It costs only one member anything."""

    def is_crowded(self) -> bool:
        """Whether data writes should wait, to leave room for the writes that trim the log."""

    def is_led_here(self) -> bool:
        """Whether the log has several members, and its leader was lately on this node."""

    async def close(self) -> None: ...


def single(key: bytes) -> Span:
    return Span(key, key + b"\0")


async def read_keys(log: Log, *keys: bytes) -> list[bytes | None]:
    """Their values at one instant."""
    return [rows[0][1] if rows else None for rows in await log.read([single(k) for k in keys])]


async def read_key(log: Log, key: bytes) -> bytes | None:
    return (await read_keys(log, key))[0]
