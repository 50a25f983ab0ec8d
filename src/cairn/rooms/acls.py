"""Applying a room's server ACL, which is compiled once for each event."""

from cairn.protocol.acl import ServerAcl
from cairn.protocol.events import Event
from cairn.runtime.cache import cached
from cairn.runtime.memory import MIB, MemoryClass


def server_allowed(acl_event: Event | None, server_name: str) -> bool:
    """Whether a room whose current ACL is `acl_event` takes requests from this server."""
    return acl_event is None or _compile(acl_event).allows(server_name)


def _compiled_bytes(arguments: tuple[Event], _: ServerAcl) -> int:
    return 2000 + 40 * len(arguments[0].json)


@cached(MemoryClass("server ACLs", 32 * MIB), _compiled_bytes)
def _compile(acl_event: Event) -> ServerAcl:
    return ServerAcl(acl_event.content)
