"""The parts of a sync that belong to no room's shard, each with its own place in the token.

    @sync_stream
    class Presence:
        def __init__(self, watcher: Watcher) -> None: ...
        def is_stale(self, token: Token, reply: Reply) -> bool: ...
        async def read(self, token: Token, reply: Reply) -> None: ...

A device's session makes one of each. To end a long-poll, call `watcher.wake()`. Streams are read
after the rooms, so that a room key is never overtaken by the message that needs it.
"""

from collections.abc import Callable
from typing import Protocol, TypeVar

from cairn.services.sync.reply import Reply
from cairn.services.sync.tokens import Token
from cairn.services.sync.watcher import Watcher


class Stream(Protocol):
    def is_stale(self, token: Token, reply: Reply) -> bool:
        """Whether `read` is needed. It is called for every reply, so it must be quick."""

    async def read(self, token: Token, reply: Reply) -> None:
        """Add to the reply, and move this stream's position in `token.streams`."""


Factory = TypeVar("Factory", bound=Callable[[Watcher], Stream])

STREAMS: list[Callable[[Watcher], Stream]] = []


def sync_stream(factory: Factory) -> Factory:
    STREAMS.append(factory)
    return factory
