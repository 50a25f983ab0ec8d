"""Walking a space's tree of rooms, and previewing one room, across servers."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from cairn.accounts.memberships import is_in_any, membership_in
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import RemoteError, Unreachable
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden, invalid_param, not_found
from cairn.protocol.identifiers import is_room_id, is_server_name
from cairn.rooms.actions.summaries import Summary, read_summary
from cairn.runtime.cache import Cache, deep_size
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.rooms.given_rooms import digest_of, mark_of, note_walk, recall_walk

MAX_ROOMS_WALKED = 5000
MAX_CHILDREN_FOR_PEER = 50
MAX_SERVERS_ASKED = 3
PAUSED_WALKS = MemoryClass("walks through spaces", 16 * MIB)
REMOTE_TIMEOUT_S, PAGE_S = 10.0, 20.0
MAX_ORDER_LENGTH = 50
MARKS_LEVEL = 7


class _RemoteAnswer(Struct):
    room: Summary
    children: list[Summary] = []
    inaccessible_children: list[str] = []


@dataclass(frozen=True, slots=True)
class _Step:
    room_id: str
    via: Sequence[str] = ()
    depth: int = 0
    known: Summary | None = None
    """What the parent's server said of this room."""


@dataclass(frozen=True, slots=True)
class Stop:
    """Where a page ended."""

    count: int
    mark: str
    """Of all the rooms so far. A count alone would skip a room for each that has gone or moved."""


class Walk:
    """A depth-first walk, which can be resumed."""

    def __init__(self, user_id: str, room_id: str, max_depth: int, only_suggested: bool) -> None:
        self.stack = [_Step(room_id)]
        self.given: set[bytes] = set()
        """The digests of the rooms in its pages so far."""
        self._seen: set[str] = set()
        self._silent: set[str] = set()
        self._user_id = user_id
        self._max_depth = max_depth
        self._only_suggested = only_suggested

    async def take(self, front: Front, count: int, deadline_s: float = inf) -> list[Summary]:
        """Past the deadline it ends as soon as it has a room."""
        rooms: list[Summary] = []
        while self.stack and len(rooms) < count and not (rooms and monotonic_s() > deadline_s):
            step = self.stack.pop()
            room = None if step.room_id in self._seen else await self._visit(front, step)
            if room and (digest := digest_of(step.room_id)) not in self.given:
                self.given.add(digest)
                rooms.append(room)
            if len(self._seen) > MAX_ROOMS_WALKED:
                self.stack.clear()
        return rooms

    async def skip_to(self, front: Front, stop: Stop) -> None:
        """It passes over the rooms that were given, wherever they are now."""
        if stop.mark and (given := await recall_walk(front, self._user_id, stop.mark)):
            self.given = given
            return
        await self.take(front, min(stop.count, MAX_ROOMS_WALKED))
        if stop.mark not in ("", mark_of(self.given)):
            raise invalid_param("The space has changed since the last page. Start again")

    async def _visit(self, front: Front, step: _Step) -> Summary | None:
        self._seen.add(step.room_id)
        answer = await _describe(front, self._user_id, step, self._only_suggested, self._silent)
        if answer is None or not await _user_may_see(front, self._user_id, answer.room):
            return None
        links = _links(answer.room, self._only_suggested)
        if step.depth < self._max_depth:
            known = {child.room_id: child for child in answer.children}
            self.stack += [
                _Step(link["state_key"], _via(link), step.depth + 1, known.get(link["state_key"]))
                for link in reversed(links)
                if link["state_key"] not in answer.inaccessible_children
            ]
        return replace(answer.room, children_state=links, membership=None)


class Walks:
    """Remembers where recent walks stopped. Any other front walks again from the top."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._paused: Cache[tuple[str, str, int, bool, Stop], Walk] = Cache(
            PAUSED_WALKS, lambda key, walk: deep_size(key, vars(walk))
        )

    async def page(
        self, user_id: str, room_id: str, depth: int, only_suggested: bool, start: Stop, limit: int
    ) -> tuple[list[Summary], Stop | None]:
        """Rooms from `start` on, and where they stop if more may follow."""
        request = (user_id, room_id, depth, only_suggested)
        walk = self._paused.pop((*request, start))
        if walk is None:
            walk = Walk(*request)
            await walk.skip_to(self._front, start)
        rooms = await walk.take(self._front, limit, monotonic_s() + PAGE_S)
        if not rooms and not start.count:
            raise forbidden("You may not see this room")
        if not walk.stack:
            return rooms, None
        is_marked = self._front.cluster.view.level >= MARKS_LEVEL
        mark = await note_walk(self._front, user_id, walk.given) if is_marked else ""
        stop = Stop(start.count + len(rooms), mark)
        self._paused[*request, stop] = walk
        return rooms, stop


async def preview_room(front: Front, user_id: str | None, room_id: str, via: list[str]) -> Summary:
    """Only a signed-in user can make us ask other servers."""
    step, failures = _Step(room_id, via if user_id else ()), list[RemoteError]()
    answer = await _describe(front, user_id or "@", step, False, set(), failures.append)
    if answer is None and failures and all(each.is_passing for each in failures):
        raise failures[0]
    if answer is None or not await _user_may_see(front, user_id, answer.room):
        raise not_found("That room is unknown, or you may not see it")
    membership = None
    if user_id:  # The user's own shard knows of invites and knocks that no room of ours has.
        held = await front.cluster.call(membership_in, user_id, room_id)
        membership = held.membership if held else "leave"
    return replace(answer.room, children_state=None, membership=membership)


async def describe_for_peer(
    front: Front, origin: str, room_id: str, only_suggested: bool
) -> JsonObject:
    room = await read_summary(front.cluster, room_id, origin, with_children=True)
    if room is None or not await _peer_may_see(front, origin, room):
        raise not_found("That room is unknown, or you may not see it")
    links = _links(room, only_suggested)
    found = await asyncio.gather(
        *[
            read_summary(front.cluster, link["state_key"], origin, with_children=True)
            for link in links[:MAX_CHILDREN_FOR_PEER]
        ]
    )
    children, hidden = [], []
    for child in filter(None, found):
        if await _peer_may_see(front, origin, child):
            children.append(replace(child, membership=None))
        else:
            hidden.append(child.room_id)
    room = replace(room, children_state=links, membership=None)
    return {"room": room, "children": children, "inaccessible_children": hidden}


async def _describe(
    front: Front,
    user_id: str,
    step: _Step,
    only_suggested: bool,
    silent: set[str],
    on_failure: Callable[[RemoteError], None] = lambda _: None,
) -> _RemoteAnswer | None:
    """A server that does not answer joins the `silent`, which are not asked."""
    if room := await read_summary(front.cluster, step.room_id, user_id, with_children=True):
        return _RemoteAnswer(room)
    if step.known is not None and step.known.room_type != "m.space":
        return _RemoteAnswer(replace(step.known, membership=None))
    query = {"suggested_only": "true" if only_suggested else "false"}
    uri = endpoint("v1/hierarchy/{}", step.room_id, query=query)
    servers = [name for name in step.via if name != front.server_name and name not in silent]
    for server in servers[:MAX_SERVERS_ASKED]:
        try:
            answer = await remote(front).call(
                server, "GET", uri, _RemoteAnswer, timeout_s=REMOTE_TIMEOUT_S
            )
        except RemoteError as error:
            on_failure(error)
            if isinstance(error, Unreachable) and await _is_silent(front, server):
                silent.add(server)
            continue
        if answer.room.room_id == step.room_id:
            answer.room.membership = None
            return answer
    return None


async def _is_silent(front: Front, server: str) -> bool:
    """One slow or malformed answer says nothing about a server's other rooms."""
    try:
        await remote(front).call(
            server, "GET", endpoint("v1/version"), JsonObject, timeout_s=REMOTE_TIMEOUT_S
        )
    except RemoteError as error:
        return isinstance(error, Unreachable)
    return False


async def _user_may_see(front: Front, user_id: str | None, room: Summary) -> bool:
    if room.is_open():
        return True
    if user_id is None:
        return False
    call, allowed = front.cluster.call, room.allowed_room_ids[:MAX_ROOMS_WALKED]
    if await call(is_in_any, user_id, [room.room_id], ("join", "invite")):
        return True
    return bool(allowed) and await call(is_in_any, user_id, allowed, ("join",))


async def _peer_may_see(front: Front, origin: str, room: Summary) -> bool:
    if room.is_open() or room.membership:
        return True
    for room_id in room.allowed_room_ids[:MAX_CHILDREN_FOR_PEER]:
        other = await read_summary(front.cluster, room_id, origin, with_children=False)
        if other is not None and other.membership == "join":
            return True
    return False


def _links(room: Summary, only_suggested: bool) -> list[JsonObject]:
    """The well-formed child events, in the specification's order."""
    links = [
        link
        for link in room.children_state or ()
        if is_room_id(link.get("state_key"))
        and isinstance(link.get("content"), dict)
        and _via(link)
        and (not only_suggested or link["content"].get("suggested") is True)
    ]
    return sorted(links, key=_link_order)


def _via(link: JsonObject) -> list[str]:
    via = link["content"].get("via")
    return list(filter(is_server_name, via)) if isinstance(via, list) else []


def _link_order(link: JsonObject) -> tuple[bool, str, int, str]:
    order, sent = link["content"].get("order"), link.get("origin_server_ts")
    is_ordered = (
        isinstance(order, str)
        and len(order) <= MAX_ORDER_LENGTH
        and order.isascii()
        and order.isprintable()
    )
    return (
        not is_ordered,
        order if is_ordered else "",
        sent if isinstance(sent, int) else 0,
        link["state_key"],
    )
