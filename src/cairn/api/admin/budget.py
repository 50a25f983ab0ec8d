"""The disk budget, compaction and verification."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import zip_longest
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import asdict

from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.total import set_budget
from cairn.cluster.site import Site
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.rooms.compaction.auditing import rooms_on
from cairn.rooms.compaction.growth import thaw
from cairn.rooms.compaction.retention import RoomRule, list_rules, read_rule, set_rule
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.state_allowance import reset_state_use, state_use
from cairn.services.budget.by_hand import ByHand
from cairn.services.budget.freeing import history_of, time_ago
from cairn.services.budget.holdings import class_reports, free_owner
from cairn.services.budget.meter import Meter
from cairn.services.budget.report import budget_report
from cairn.services.budget.verifying import check_fragments, check_room
from cairn.services.rooms.aliases import resolve_alias

ADMIN = "/_cairn/admin/v1"
MAX_OWNERS = MAX_ROOMS = 1000
ANSWER_AFTER_S = 10.0
"""So that a command shows its progress, and a node that dies takes few results with it."""

Count = Annotated[int, Meta(ge=0, le=2**62)]


class _Budget(Struct, omit_defaults=True, forbid_unknown_fields=True):
    budget_bytes: Count
    set_aside: bool = False
    judged: str = ""


class _Freeing(Struct, forbid_unknown_fields=True):
    owner: str
    classes: list[str] = []
    dry_run: bool = False


class _Compaction(Struct, forbid_unknown_fields=True):
    keep_newest: Count | None = None
    older_than_ms: Count | None = None
    unless_exempt: bool = False
    at_once: bool = False
    dry_run: bool = False


class _Compactions(_Compaction, kw_only=True):
    rooms: Annotated[list[str], Meta(max_length=MAX_ROOMS)]


@route("GET", ADMIN + "/budget", for_admins)
async def get_budget(request: Request) -> Reply:
    return await budget_report(request.front)


@route("PUT", ADMIN + "/budget", for_admins)
async def put_budget(request: Request) -> Reply:
    wish = await request.json(_Budget)
    shares = Meter.of(request.front).configured_shares() if wish.set_aside else None
    try:
        await set_budget(request.front.service(Site).access, wish.budget_bytes, shares, wish.judged)
    except SetupError as error:
        raise invalid_param(str(error)) from None
    return wish


@route("GET", ADMIN + "/budget/owners", for_admins)
async def get_owners(request: Request) -> Reply:
    return await class_reports(request.front, min(request.count("limit", 10), MAX_OWNERS))


@route("POST", ADMIN + "/budget/free", for_admins)
async def post_free(request: Request) -> Reply:
    wish = await request.json(_Freeing)
    return await free_owner(request.front, wish.owner, wish.classes, wish.dry_run)


@route("GET", ADMIN + "/budget/members/{user_id}", for_admins)
async def get_state_use(request: Request, user_id: str) -> Reply:
    return await request.front.cluster.call(state_use, user_id)


@route("DELETE", ADMIN + "/budget/members/{user_id}", for_admins)
async def delete_state_use(request: Request, user_id: str) -> Reply:
    await request.front.cluster.call(reset_state_use, user_id)
    return {}


@route("GET", ADMIN + "/rooms", for_admins)
async def room_ids(request: Request) -> Reply:
    """In the best order to visit them: shards take turns, and rooms that share blocks follow on."""
    cluster = request.front.cluster
    rules = [rule for share in await cluster.call_all(list_rules) for rule in share.items()]
    shares = await cluster.call_all(rooms_on)
    return {
        "rooms": [room for turn in zip_longest(*shares) for room in turn if room],
        "exempt": [room for room, rule in rules if rule.is_exempt],
        "shards": cluster.shard_count,
    }


async def _room_id(request: Request, room: str) -> str:
    return (await resolve_alias(request.front, room)).room_id if room.startswith("#") else room


@route("GET", ADMIN + "/rooms/{room_id}/retention", for_admins)
async def get_rule(request: Request, room_id: str) -> Reply:
    return await request.front.cluster.call(read_rule, await _room_id(request, room_id))


@route("POST", ADMIN + "/rooms/{room_id}/thaw", for_admins)
async def post_thaw(request: Request, room_id: str) -> Reply:
    await request.front.cluster.call(thaw, await _room_id(request, room_id))
    return {}


@route("PUT", ADMIN + "/rooms/{room_id}/retention", for_admins)
async def put_rule(request: Request, room_id: str) -> Reply:
    rule = await request.json(RoomRule)
    if rule.max_age_ms is not None and (rule.is_exempt or not 0 <= rule.max_age_ms < now_ms()):
        raise invalid_param("A room is either exempt or has an age limit, which cannot be negative")
    await request.front.cluster.call(set_rule, await _room_id(request, room_id), rule)
    return rule


@route("POST", ADMIN + "/rooms/{room_id}/compact", for_admins)
async def compact(request: Request, room_id: str) -> Reply:
    cut = await _cutter(request, await request.json(_Compaction, empty=b"{}"))
    return await cut(room_id)


@route("POST", ADMIN + "/compact", for_admins)
async def compact_several(request: Request) -> Reply:
    """In turn, with one check of the token, which for the operator's is a read of etcd.

    It may stop early, and the caller then asks for the rest. Only the first room's failure is
    an error, since that would hide what has been cut.
    """
    wish, deadline = await request.json(_Compactions), monotonic_s() + ANSWER_AFTER_S
    cut = await _cutter(request, wish)
    done = [await cut(room_id) for room_id in wish.rooms[:1]]
    with suppress(MatrixError, Unavailable):
        while len(done) < len(wish.rooms) and monotonic_s() < deadline:
            done.append(await cut(wish.rooms[len(done)]))
    return {"rooms": done}


async def _cutter(
    request: Request, wish: _Compaction
) -> Callable[[str], Awaitable[dict[str, object]]]:
    """With no limit given, it keeps what is younger than `history.min_age`."""
    front, age_ms = request.front, wish.older_than_ms
    if age_ms is None and wish.keep_newest is None:
        age_ms = int(history_of(front).min_age * 1000)
    grace_ms = 0 if wish.at_once else history_of(front).delivery_grace_ms()
    if is_spared := grace_ms > (age_ms or 0):
        age_ms = grace_ms
    before_ms = max(1000, await time_ago(front, age_ms)) if age_ms else None

    async def cut(room: str) -> dict[str, object]:
        room_id = await _room_id(request, room)
        request.is_dispensable = True
        done = await front.service(ByHand).compact(
            room_id, wish.keep_newest, before_ms, wish.dry_run, wish.unless_exempt
        )
        return asdict(done) | ({"spared_ms": grace_ms} if is_spared else {})

    return cut


@route("POST", ADMIN + "/reclaim", for_admins)
async def reclaim(request: Request) -> Reply:
    request.is_dispensable = True
    await request.front.service(ByHand).reclaim()
    return {}


@route("POST", ADMIN + "/rooms/{room_id}/verify", for_admins)
async def verify_room(request: Request, room_id: str) -> Reply:
    peer, anchors = request.param("against"), request.param("anchors")
    return await check_room(request.front, await _room_id(request, room_id), peer, anchors)


@route("POST", ADMIN + "/fragments/verify", for_admins)
async def verify_fragments(request: Request) -> Reply:
    if (index := request.count("shard", 0)) >= request.front.cluster.shard_count:
        raise invalid_param("There is no such shard")
    return await check_fragments(request.front, index)
