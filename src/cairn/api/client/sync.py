"""`/sync`, and `/keys/changes`, which reads between the same tokens."""

from functools import partial

from cairn.api.client.auth import Requester, for_members
from cairn.api.client.presence import checked_presence
from cairn.api.http import Reply, Request, route
from cairn.services.sync.device_lists import changes_between
from cairn.services.sync.homes import Homes
from cairn.services.sync.sessions import SyncRequest
from cairn.services.sync_tokens import checked_token, parse_token


@route("GET", "/_matrix/client/v3/sync", for_members())
async def sync(request: Request, who: Requester) -> Reply:
    presence = checked_presence(request.param("set_presence"))
    wanted = SyncRequest(
        who.user_id,
        who.device_id,
        request.param("since") or None,
        request.poll_timeout_s(),
        request.param("filter") or "",
        _state_name(request),
        request.flag("full_state"),
        presence,
        who.author,
    )
    homes = request.front.service(Homes)
    request.on_dismissal = partial(homes.dismiss, wanted)
    reply = await homes.sync(wanted)
    await request.confirm_sender()
    return reply


@route("GET", "/_matrix/client/v3/keys/changes", for_members())
async def key_changes(request: Request, who: Requester) -> Reply:
    since = await checked_token(request.required("from"), request.front.cluster)
    until = parse_token(request.required("to"), request.front.cluster.shard_count)
    return await changes_between(request.front, who.user_id, since, until)


def _state_name(request: Request) -> str:
    if "use_state_after" in request.query_string:
        for prefix in ("", "org.matrix.msc4222."):
            if request.flag(prefix + "use_state_after"):
                return prefix + "state_after"
    return "state"
