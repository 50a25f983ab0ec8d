"""Simplified sliding sync, which Element X uses in place of `/sync`."""

from functools import partial

from cairn.api.client.auth import Requester, for_members
from cairn.api.client.discovery import UNSTABLE_FEATURES
from cairn.api.client.presence import checked_presence
from cairn.api.http import Reply, Request, route
from cairn.services.sync.sliding.connections import SlidingRequest
from cairn.services.sync.sliding.passing import SlidingHomes
from cairn.services.sync.sliding.request import Body

FEATURE = "org.matrix.simplified_msc3575"
UNSTABLE_FEATURES[FEATURE] = True


@route("POST", f"/_matrix/client/unstable/{FEATURE}/sync", for_members())
async def sliding_sync(request: Request, who: Requester) -> Reply:
    body = await request.json(Body, empty=b"{}")
    pos, timeout_s = request.param("pos") or None, request.poll_timeout_s()
    presence = checked_presence(body.set_presence or request.param("set_presence"))
    asked = SlidingRequest(
        who.user_id,
        who.device_id,
        pos,
        timeout_s,
        body,
        presence,
        request.confirm_sender,
        who.author,
    )
    syncs = request.front.service(SlidingHomes)
    request.on_dismissal = partial(syncs.dismiss, who.user_id, who.device_id)
    reply = await syncs.sync(asked)
    await request.confirm_sender()
    return reply
