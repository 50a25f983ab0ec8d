"""What a client learns about the server before and just after it signs in."""

from cairn.accounts.media.settings import MediaSettings
from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.client.calls import transports
from cairn.api.client.interactive import PASSWORD, stages_for
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.protocol.errors import not_found
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.services.rooms.settings import RoomSettings
from cairn.services.signon.settings import ClientSettings, EmailSettings

VERSIONS = ["r0.6.1", *(f"v1.{minor}" for minor in range(1, 18))]
"""Where these differ, as in the predefined push rules, Cairn follows the last."""
UNSTABLE_FEATURES: dict[str, bool] = {
    "org.matrix.msc3827.stable": True,
    "uk.tcpip.msc4133.stable": True,
}
"""A module that implements a proposal names it here, so that nothing absent is claimed.

The first two are in `VERSIONS`, but Element looks for them only here: room types in the directory,
and profile fields.
"""


@route("GET", "/_matrix/client/versions", for_anyone)
async def get_versions(request: Request) -> Reply:
    calls = {"org.matrix.msc4143.stable": True} if transports(request.front.settings) else {}
    return {"versions": VERSIONS, "unstable_features": UNSTABLE_FEATURES | calls}


@route("GET", "/_matrix/client/v3/capabilities", for_members())
async def get_capabilities(request: Request, who: Requester) -> Reply:
    default = request.front.settings.of(RoomSettings).default_version
    available = dict.fromkeys(ROOM_VERSIONS, "stable")
    moderation = {"m.account_moderation": {"suspend": True, "lock": True}} if who.is_admin else {}
    stages = await stages_for(request.front, who.user_id)
    return {
        "capabilities": {
            **moderation,
            "m.room_versions": {"default": default, "available": available},
            "m.change_password": {"enabled": PASSWORD in stages},
            "m.set_displayname": {"enabled": True},
            "m.set_avatar_url": {"enabled": True},
            "m.profile_fields": {"enabled": True},
            "m.preview_url": {"enabled": request.front.settings.of(MediaSettings).previews},
            "m.3pid_changes": {"enabled": bool(request.front.settings.of(EmailSettings).smtp)},
            "m.get_login_token": {"enabled": False},
        }
    }


@route("GET", "/.well-known/matrix/client", for_anyone)
async def get_well_known(request: Request) -> Reply:
    base_url = request.front.settings.of(ClientSettings).base_url
    if not base_url:
        raise not_found("The setting client.base_url is empty")
    foci = transports(request.front.settings)
    calls = {"org.matrix.msc4143.rtc_foci": foci} if foci else {}
    return {"m.homeserver": {"base_url": base_url}, **calls}
