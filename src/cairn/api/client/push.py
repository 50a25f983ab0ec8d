"""Push rules, pushers and the list of notifications."""

from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import invalid_param, missing_param
from cairn.rooms.views.default_rules import RuleSet
from cairn.rooms.views.push_rules import Actions, rule_set
from cairn.runtime.clock import wall_s
from cairn.services.accounts import push_rules as rules
from cairn.services.push import inbox, pushers
from cairn.services.push.gateway import NOTIFY_PATH
from cairn.services.push.notifier import token_for_now

RULES = "/_matrix/client/v3/pushrules"
RULE = RULES + "/global/{kind}/{rule_id}"
MAX_PUSHER_BYTES = 8192


class _Enabled(msgspec.Struct):
    enabled: bool


class _Actions(msgspec.Struct):
    actions: Actions


class _Pusher(msgspec.Struct, omit_defaults=True):
    kind: Literal["http"] | None
    app_id: Annotated[str, Meta(max_length=64)]
    pushkey: Annotated[str, Meta(max_length=512)]
    app_display_name: str | None = None
    device_display_name: str | None = None
    lang: str | None = None
    data: JsonObject | None = None
    profile_tag: str | None = None
    append: bool = False


@route("GET", RULES + "/", for_members())
async def all_rules(request: Request, who: Requester) -> Reply:
    return {"global": await _rules(request, who)}


@route("GET", RULES + "/global/", for_members())
async def global_rules(request: Request, who: Requester) -> Reply:
    return await _rules(request, who)


@route("GET", RULE, for_members())
async def get_rule(request: Request, who: Requester, kind: str, rule_id: str) -> Reply:
    found = await _rules(request, who)
    return rules.find_rule(found, kind, rule_id) if rule_id else found[rules.checked_kind(kind)]


@route("PUT", RULE, for_members())
async def put_rule(request: Request, who: Requester, kind: str, rule_id: str) -> Reply:
    encoded = rules.encode_rule(kind, rule_id, await request.json(rules.NewRule))
    before, after = request.param("before") or None, request.param("after") or None
    await request.front.cluster.call(rules.put_rule, who.user_id, kind, encoded, before, after)
    return {}


@route("DELETE", RULE, for_members())
async def delete_rule(request: Request, who: Requester, kind: str, rule_id: str) -> Reply:
    await request.front.cluster.call(rules.delete_rule, who.user_id, kind, rule_id)
    return {}


@route("GET", RULE + "/{field}", for_members())
async def get_field(request: Request, who: Requester, kind: str, rule_id: str, field: str) -> Reply:
    rule = rules.find_rule(await _rules(request, who), kind, rule_id)
    return {field: rule[_checked_field(field)]}


@route("PUT", RULE + "/{field}", for_members())
async def put_field(request: Request, who: Requester, kind: str, rule_id: str, field: str) -> Reply:
    fields: JsonObject
    if _checked_field(field) == "enabled":
        fields = {field: (await request.json(_Enabled)).enabled}
    else:
        fields = {field: rules.checked_actions((await request.json(_Actions)).actions)}
    encoded = rules.encode_part(fields)
    await request.front.cluster.call(rules.amend_rule, who.user_id, kind, rule_id, encoded)
    return {}


@route("GET", "/_matrix/client/v3/pushers", for_members())
async def list_pushers(request: Request, who: Requester) -> Reply:
    found = await request.front.cluster.call(pushers.read_pushers, who.user_id)
    return {"pushers": [msgspec.Raw(pusher.shown) for pusher in found]}


@route("POST", "/_matrix/client/v3/pushers/set", for_members())
async def set_pusher(request: Request, who: Requester) -> Reply:
    call = request.front.cluster.call
    body = await request.json(_Pusher, limit=MAX_PUSHER_BYTES)
    if body.kind is None:
        await call(pushers.remove_pusher, who.user_id, body.app_id, body.pushkey)
        return {}
    url, is_shared, body.append = _gateway_of(body), body.append, False
    shown = encode_checked(msgspec.to_builtins(body), strict=False)
    pusher = pushers.Pusher(body.app_id, body.pushkey, who.device_id, int(wall_s()), url, shown)
    await call(pushers.await_release, who.user_id, body.pushkey)
    await call(pushers.claim_pushkey, body.pushkey, body.app_id, who.user_id, is_shared)
    await call(
        pushers.add_pusher,
        who.user_id,
        pusher,
        await token_for_now(request.front.cluster, who.user_id),
    )
    return {}


@route("GET", "/_matrix/client/v3/notifications", for_members())
async def notifications(request: Request, who: Requester) -> Reply:
    start, limit = request.param("from"), request.count("limit", 50)
    only_highlights = request.param("only") == "highlight"
    return await inbox.notifications(request.front, who.user_id, start, limit, only_highlights)


async def _rules(request: Request, who: Requester) -> RuleSet:
    return rule_set(who.user_id, await request.front.cluster.call(rules.read_rules, who.user_id))


def _checked_field(field: str) -> str:
    if field not in ("enabled", "actions"):
        raise invalid_param("Only a rule's enabled and actions can be read or set alone")
    return field


def _gateway_of(pusher: _Pusher) -> str:
    for name in ("app_display_name", "device_display_name", "lang", "data"):
        if getattr(pusher, name) is None:
            raise missing_param(name)
    url = (pusher.data or {}).get("url")
    try:
        parts = urlsplit(url if isinstance(url, str) else "")
        has_address = parts.hostname and parts.port != 0
        if parts.scheme in ("http", "https") and has_address and parts.path == NOTIFY_PATH:
            return str(url)
    except ValueError:
        pass
    raise invalid_param(f"data.url must be an HTTP URL with the path {NOTIFY_PATH}")
