"""Walking a space's tree of rooms, and previewing one room, across servers."""

from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, aclosing, suppress
from dataclasses import dataclass
from itertools import islice
from math import inf
from typing import NamedTuple

from msgspec import DecodeError, Raw, Struct, json
from msgspec.structs import replace

from cairn.accounts.memberships import is_in_any, membership_in
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import RemoteError, Unreachable
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, not_found
from cairn.protocol.identifiers import is_room_id, is_server_name
from cairn.protocol.parsing import MAX_EVENT_BYTES
from cairn.rooms.actions.summaries import Summary, read_summary
from cairn.runtime.cache import Cache, deep_size
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.places import Places
from cairn.services.rooms.given_rooms import digest_of, mark_of, note_walk, recall_walk

MAX_ROOMS_WALKED = 5000
MAX_CHILDREN_FOR_PEER = 50
MAX_SERVERS_ASKED, MAX_SERVERS_KEPT = 3, 20
PAGE_BYTES = 2 << 20
"""Of links. A page ends with the room that passes this."""
WALKS_OF_A_PARTY, SMALL_PAGE_BYTES = 4, 64 << 10
PAUSED_WALKS = MemoryClass("walks through spaces", 16 * MIB)
REMOTE_TIMEOUT_S, PAGE_S = 10.0, 20.0
MAX_ORDER_LENGTH = 50


class _RemoteAnswer(Struct):
    room: Summary
    children: list[Summary] = []
    inaccessible_children: list[str] = []


class _AsSent(Struct):
    """Go's servers send null for an empty list."""

    room: Summary
    children: list[Raw] | None = None
    inaccessible_children: list[str] | None = None

    def parsed(self) -> _RemoteAnswer:
        """A malformed child is left out here, so the walk asks about it by itself."""
        children = []
        for child in self.children or ():
            with suppress(DecodeError, UnicodeDecodeError, RecursionError):
                children.append(json.decode(child, type=Summary))
        return _RemoteAnswer(self.room, children, self.inaccessible_children or [])


class _Link(NamedTuple):
    order: tuple[bool, str, int, str]
    room_id: str
    via: list[str]
    event: Raw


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


def _turns(front: Front) -> Places:
    return Places(inf, share=WALKS_OF_A_PARTY)


class _Page:
    """The rooms so far. It is filled in one of its party's turns, as any room's links may be large.

    While it is small, it waits for other servers without one.
    """

    def __init__(self, front: Front) -> None:
        self.rooms: list[Summary] = []
        self.size = 0
        self._turns = front.service(_turns)
        self._turn: AsyncExitStack | None = None

    async def take_turn(self) -> None:
        if self._turn is None:
            self._turn = AsyncExitStack()
            await self._turn.enter_async_context(self._turns.take())

    async def aclose(self) -> None:
        turn, self._turn = self._turn, None
        if turn is not None:
            await turn.aclose()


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
        """It ends early if the page is full, or past the deadline as soon as it has a room."""
        async with aclosing(_Page(front)) as page:
            while self.stack and len(page.rooms) < count and page.size <= PAGE_BYTES:
                if page.rooms and monotonic_s() > deadline_s:
                    break
                step = self.stack.pop()
                room = None if step.room_id in self._seen else await self._visit(front, step, page)
                if room and (digest := digest_of(step.room_id)) not in self.given:
                    self.given.add(digest)
                    page.rooms.append(room)
                    page.size += room.links_bytes()
                if len(self._seen) > MAX_ROOMS_WALKED:
                    self.stack.clear()
        return page.rooms

    async def skip_to(self, front: Front, stop: Stop) -> None:
        """It passes over the rooms that were given, wherever they are now."""
        if stop.mark and (given := await recall_walk(front, self._user_id, stop.mark)):
            self.given = given
            return
        while self.stack and (left := min(stop.count, MAX_ROOMS_WALKED) - len(self.given)) > 0:
            await self.take(front, left)
        if stop.mark not in ("", mark_of(self.given)):
            raise invalid_param("The space has changed since the last page. Start again")

    async def _visit(self, front: Front, step: _Step, page: _Page) -> Summary | None:
        self._seen.add(step.room_id)
        answer = await self._describe(front, step, page)
        if answer is None or not await _user_may_see(front, self._user_id, answer.room):
            return None
        links = _links(answer.room, self._only_suggested)
        if step.depth < self._max_depth:
            known = {each.room_id: replace(each, children_state=None) for each in answer.children}
            self.stack += [
                _Step(link.room_id, link.via, step.depth + 1, known.get(link.room_id))
                for link in reversed(links)
                if link.room_id not in answer.inaccessible_children
            ]
        return _as_shown(answer.room, links)

    async def _describe(self, front: Front, step: _Step, page: _Page) -> _RemoteAnswer | None:
        await page.take_turn()
        user_id = self._user_id
        if room := await read_summary(front.cluster, step.room_id, user_id, with_children=True):
            return _RemoteAnswer(room)
        if step.known is not None and step.known.room_type != "m.space":
            return _RemoteAnswer(replace(step.known, membership=None))
        if page.size <= SMALL_PAGE_BYTES:
            await page.aclose()
        return await _ask_peers(front, step, self._only_suggested, self._silent)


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
        mark = await note_walk(self._front, user_id, walk.given)
        stop = Stop(start.count + len(rooms), mark)
        self._paused[*request, stop] = walk
        return rooms, stop


async def preview_room(front: Front, user_id: str | None, room_id: str, via: list[str]) -> Summary:
    """Only a signed-in user can make us ask other servers."""
    step, failures = _Step(room_id, via if user_id else ()), list[RemoteError]()
    if room := await read_summary(front.cluster, room_id, user_id or "@", with_children=False):
        answer: _RemoteAnswer | None = _RemoteAnswer(room)
    else:
        answer = await _ask_peers(front, step, False, set(), failures.append)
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
    """The peer asks for each child that a full answer leaves out."""
    async with front.service(_turns).take():
        room = await read_summary(front.cluster, room_id, origin, with_children=True)
        if room is None or not await _peer_may_see(front, origin, room):
            raise not_found("That room is unknown, or you may not see it")
        links, size = _links(room, only_suggested), 0
        children, hidden = [], []
        for link in links[:MAX_CHILDREN_FOR_PEER]:
            child = await read_summary(
                front.cluster, link.room_id, origin, with_children=size <= PAGE_BYTES
            )
            if child and not await _peer_may_see(front, origin, child):
                hidden.append(child.room_id)
            elif child and (size := size + child.links_bytes()) <= PAGE_BYTES:
                children.append(replace(child, membership=None))
    return {"room": _as_shown(room, links), "children": children, "inaccessible_children": hidden}


async def _ask_peers(
    front: Front,
    step: _Step,
    only_suggested: bool,
    silent: set[str],
    on_failure: Callable[[RemoteError], None] = lambda _: None,
) -> _RemoteAnswer | None:
    """A server that does not answer joins the `silent`, which are not asked."""
    query = {"suggested_only": "true" if only_suggested else "false"}
    uri = endpoint("v1/hierarchy/{}", step.room_id, query=query)
    servers = [name for name in step.via if name != front.server_name and name not in silent]
    for server in servers[:MAX_SERVERS_ASKED]:
        try:
            answer = await remote(front).call(
                server, "GET", uri, _AsSent, timeout_s=REMOTE_TIMEOUT_S
            )
        except RemoteError as error:
            on_failure(error)
            if isinstance(error, Unreachable) and await _is_silent(front, server):
                silent.add(server)
            continue
        if answer.room.room_id == step.room_id:
            answer.room.membership = None
            return answer.parsed()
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


def _as_shown(room: Summary, links: list[_Link]) -> Summary:
    return replace(room, children_state=[link.event for link in links], membership=None)


def _links(room: Summary, only_suggested: bool) -> list[_Link]:
    """The well-formed child events, in the specification's order. One is parsed at a time."""
    links = []
    for text in room.children_state or ():
        with suppress(MatrixError):
            link = decode_object(text) if len(text) <= MAX_EVENT_BYTES else {}
            room_id, content = link.get("state_key"), link.get("content")
            if not (is_room_id(room_id) and isinstance(content, dict) and (via := _via(content))):
                continue
            if not only_suggested or content.get("suggested") is True:
                links.append(_Link(_link_order(link), room_id, via, Raw(json.encode(link))))
    return sorted(links, key=lambda link: link.order)


def _via(content: JsonObject) -> list[str]:
    via = content.get("via")
    names = filter(is_server_name, via) if isinstance(via, list) else ()
    return list(islice(names, MAX_SERVERS_KEPT))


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
