"""Who handles each type of incoming EDU.

    @edu_handler("m.typing")
    async def on_typing(front: Front, origin: str, contents: list[JsonObject]) -> None: ...

A handler gets one transaction's contents of its type, in order and unchecked. It must skip what
is malformed or speaks for users of another server, and be harmless to repeat.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject

Handle = Callable[[Front, str, list[JsonObject]], Awaitable[None]]
SENT_AT = "origin_server_ts"
"""The transaction's date, which is added to each content for a handler that is not durable."""


@dataclass(frozen=True, slots=True)
class EduHandler:
    handle: Handle
    is_durable: bool


EDU_HANDLERS: dict[str, EduHandler] = {}


def edu_handler(edu_type: str, *, durable: bool = False) -> Callable[[Handle], Handle]:
    """A durable handler finishes before the transaction's PDUs are judged, and if it raises
    `Unavailable` the sender is made to try again. Others run after the PDUs, at best effort.
    They hold up the reply, so they must only queue their work, and never wait.
    """

    def register(handle: Handle) -> Handle:
        EDU_HANDLERS[edu_type] = EduHandler(handle, durable)
        return handle

    return register
