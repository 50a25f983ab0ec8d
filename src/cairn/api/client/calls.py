"""Where members' calls are relayed. Nothing is stored, so any front can answer."""

import hmac
import re
from base64 import b64encode
from typing import ClassVar

from cairn.api.client.auth import Requester, for_members
from cairn.api.http import Reply, Request, route
from cairn.cluster.settings import Seconds, Section, Settings
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import wall_s

_RELAY = re.compile(r"(turn|stun)s?:([\w.-]+|\[[\da-fA-F:]+\])(:\d{1,5})?(\?transport=(udp|tcp))?")
"""RFC 7064 and RFC 7065."""


class TurnSettings(Section, frozen=True):
    table: ClassVar[str] = "turn"

    uris: tuple[str, ...] = ()
    secret: str = ""
    lifetime: Seconds = Seconds(86_400)
    """A relay may end a call when its credentials expire."""

    def __post_init__(self) -> None:
        if bool(self.uris) != bool(self.secret):
            raise ValueError("set both turn.uris and turn.secret, or neither")
        for uri in self.uris:
            if not _RELAY.fullmatch(uri):
                raise ValueError(f"write turn.uris as turn:HOST:3478?transport=udp, not {uri}")
        if self.lifetime < 1:
            raise ValueError("turn.lifetime must be at least a second")


class CallSettings(Section, frozen=True):
    table: ClassVar[str] = "calls"

    livekit_service_url: str = ""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"(https?://\S+)?", self.livekit_service_url):
            raise ValueError("calls.livekit_service_url is the https:// address of lk-jwt-service")


def transports(settings: Settings) -> list[JsonObject]:
    """For group calls, by MSC4143 and MSC4195."""
    url = settings.of(CallSettings).livekit_service_url
    return [{"type": "livekit", "livekit_service_url": url}] if url else []


@route("GET", "/_matrix/client/v3/voip/turnServer", for_members())
async def get_turn_server(request: Request, who: Requester) -> Reply:
    """https://datatracker.ietf.org/doc/html/draft-uberti-behave-turn-rest-00"""
    turn = request.front.settings.of(TurnSettings)
    if not turn.uris:
        return {}
    username = f"{int(wall_s() + turn.lifetime)}:{who.user_id}"
    password = b64encode(hmac.digest(turn.secret.encode(), username.encode(), "sha1")).decode()
    return {
        "username": username,
        "password": password,
        "uris": turn.uris,
        "ttl": int(turn.lifetime),
    }


@route("GET", "/_matrix/client/v1/rtc/transports", for_members())
@route("GET", "/_matrix/client/unstable/org.matrix.msc4143/rtc/transports", for_members())
async def get_transports(request: Request) -> Reply:
    """Clients would take an empty list as final, and not try a service of their own."""
    if not (found := transports(request.front.settings)):
        raise MatrixError(404, "M_UNRECOGNIZED", "This server has no service for group calls")
    return {"rtc_transports": found}
