"""A sliding-sync connection. It reads rooms as `/sync` does, each with a view of its own.

Rooms out of view are still watched, for their place in the order and for device changes. One that
comes into view, or is asked for in more detail, is sent whole.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import nullcontext
from dataclasses import dataclass

import msgspec

from cairn.accounts.memberships import PENDING
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.rooms.history.state_pages import space_children
from cairn.rooms.sync.missed_redactions import Owed
from cairn.rooms.sync.windows import Window, load_window, store_window
from cairn.rooms.views.news import QUIET, View, if_finished
from cairn.runtime.cache import deep_size
from cairn.runtime.clock import monotonic_s
from cairn.services.sync.counting import Told
from cairn.services.sync.device_lists import DeviceLists
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.harvest import Harvest, Scope
from cairn.services.sync.hub import Hub
from cairn.services.sync.presence import Reporter
from cairn.services.sync.rooms import GRACE_S, RoomReader
from cairn.services.sync.sessions import MAX_TIMEOUT_S, ROOM_BYTES, SESSION_BYTES
from cairn.services.sync.shelf import Key, Session, Shelf
from cairn.services.sync.sliding import results
from cairn.services.sync.sliding.account import AccountExtensions
from cairn.services.sync.sliding.former_rooms import card_at_leaving
from cairn.services.sync.sliding.lists import Selection, listed, reorder, select
from cairn.services.sync.sliding.request import Body, covers
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import BEGINNING, WINDOW_STREAM, Token, parse_token


@dataclass(slots=True)
class SlidingRequest:
    user_id: str
    device_id: str
    pos: str | None
    timeout_s: float
    body: Body
    presence: str
    confirm_sender: Callable[[], Awaitable[None]]
    """Raises after a lock or a logout. Those wake a connection, but may bring it no news."""
    author: str = ""


def _unknown_pos() -> MatrixError:
    return MatrixError(400, "M_UNKNOWN_POS", "That position has expired; start again")


class SlidingSyncs:
    def __init__(self, front: Front) -> None:
        self._hub = front.service(Hub)
        self._shelf: Shelf[_Connection] = Shelf(front)
        self.dismiss = self._shelf.dismiss
        self._busy: dict[Key, _Connection] = {}

    async def sync(self, request: SlidingRequest) -> bytes:
        key = (request.user_id, request.device_id, request.body.conn_id or "")
        if (connection := self._shelf.take(key)) and connection.author != request.author:
            self._shelf.close(connection)
            connection = None
        connection = connection or _Connection(self._hub, key, request.author)
        if key in self._busy:
            self._busy[key].interrupt()
        self._busy[key] = connection
        try:
            if connection.weigh(request.body):
                self._shelf.reserve(connection)
            return msgspec.json.encode(await connection.sync(request))
        except BaseException:
            connection.stop_asking()
            raise
        finally:
            if self._busy.get(key) is connection:
                self._shelf.put(self._busy.pop(key))
            else:
                self._shelf.close(connection)


def _finished(reply: JsonObject, request: SlidingRequest, pos: str) -> JsonObject:
    reply["pos"] = pos
    if request.body.txn_id is not None:
        reply["txn_id"] = request.body.txn_id
    return reply


class _Connection(Session):
    def __init__(self, hub: Hub, key: Key, author: str) -> None:
        self.author = author
        user_id, device_id, conn_id = self.key = key
        self._hub = hub
        self._name = f"{device_id}\n{conn_id}"
        self._watcher = Watcher(hub, user_id, device_id, author)
        self._weighed: object = None
        self._fixed_bytes = 0
        self._reader = self._watcher.reader
        self._rooms = RoomReader(self._watcher, Scope(self._view_of))
        self._account = AccountExtensions(self._watcher)
        self._reporter = Reporter(hub.front, user_id, device_id)
        self._counts = Told(user_id)
        self._selection = Selection()
        self._stored: dict[str, View] = {}
        self._stored_absent: dict[str, Owed] = {}
        self._shape: object = None
        """The lists and subscriptions that `_selection` is for. None if it is out of date."""
        self._pos: str | None = None
        self._is_superseded = False

    async def sync(self, request: SlidingRequest) -> JsonObject:
        deadline = monotonic_s() + min(request.timeout_s, MAX_TIMEOUT_S)
        is_strict = not request.timeout_s or request.pos is None
        is_known, self._pos = request.pos is not None and request.pos == self._pos, None
        self._reporter.report(request.presence, deadline)
        if is_strict or not is_known:
            await self._hub.front.feeds.flush([self._reader.home, *self._reader.memberships])
        if not is_known:
            await self._resume(request.pos)
        counts, is_first = self._selection.counts if is_known else None, self._rooms.is_first
        is_new = self._shape != (request.body.lists, request.body.room_subscriptions)
        while True:
            async with self._hub.whole_reads.take() if is_new else nullcontext():
                reply, has_news = await self._read(request, is_strict)
            if self._account.is_full:
                return await self._without_rooms(request, reply["extensions"]["to_device"])
            is_new = False
            has_news |= counts is not None and counts != self._selection.counts
            if is_strict or has_news or self._hub.is_stopping or monotonic_s() >= deadline:
                break
            await request.confirm_sender()
            await self._watcher.wait(self._reporter.report(request.presence, deadline))
            if self._is_superseded:
                return {"pos": request.pos, "lists": {}, "rooms": {}, "extensions": {}}
        if is_first:
            self._rooms.began = dict(self._rooms.token.shards)
        await self._store()
        self._pos = self._rooms.token_for_client()
        return _finished(reply, request, self._pos)

    async def _without_rooms(self, request: SlidingRequest, to_device: JsonObject) -> JsonObject:
        """The connection stays where it was until all its rooms' keys have gone."""
        await self._resume(request.pos)
        self._account = AccountExtensions(self._watcher)
        reply = {"lists": {}, "rooms": {}, "extensions": {"to_device": to_device}}
        return _finished(reply, request, request.pos or self._rooms.token_for_client())

    def weigh(self, body: Body) -> bool:
        """Returns whether the connection's size may have changed."""
        if self._weighed == (body.lists, body.room_subscriptions):
            return False
        self._weighed = (body.lists, body.room_subscriptions)
        # The body is held twice while a request is open, and the views are made from it.
        self._fixed_bytes = SESSION_BYTES + 3 * deep_size(self._weighed)
        return True

    def memory_bytes(self) -> int:
        rooms = len(self._reader.tails) * (2 + len(self._selection.orders) // 50)
        return self._fixed_bytes + ROOM_BYTES * rooms + 2 * self._selection.view_bytes

    def interrupt(self) -> None:
        """A client gives up a long-poll whenever it changes what it asks for."""
        self._is_superseded = True
        self._watcher.wake()

    def stop_asking(self) -> None:
        self._rooms.stop()

    def close(self) -> None:
        self._rooms.stop()
        self._watcher.close()

    def _view_of(self, room_id: str) -> View:
        return self._selection.views.get(room_id, QUIET)

    async def _resume(self, pos: str | None) -> None:
        token, window = None, Window()
        if pos is not None:
            try:
                token = parse_token(pos, self._hub.front.cluster.shard_count)
            except MatrixError:
                raise _unknown_pos() from None
            window = await self._load(token)
        await self._hub.prepare(self._reader)
        self._stored = {room_id: window.views[index] for room_id, index in window.rooms.items()}
        self._selection, self._shape = Selection(views=dict(self._stored)), None
        self._rooms.resume(token, full_state=False)
        self._stored_absent, self._rooms.absent = window.absent, dict(window.absent)
        self._rooms.began = window.began
        self._counts.forget()
        known = self._reader.position if token is None else token.memberships
        self._rooms.token.streams.setdefault(BEGINNING, known)

    async def _load(self, token: Token) -> Window:
        if not (number := token.streams.get(WINDOW_STREAM)):
            return Window()
        call = self._hub.front.cluster.call
        if (window := await call(load_window, self._reader.user_id, self._name, number)) is None:
            raise _unknown_pos()
        return window

    async def _store(self) -> None:
        unsent, streams = self._rooms.unsent, self._rooms.token.streams
        sent = self._selection.views
        if unsent:
            sent = {room_id: view for room_id, view in sent.items() if room_id not in unsent}
        absent = self._rooms.absent
        if (sent is not self._stored and sent != self._stored) or absent != self._stored_absent:
            # One that was left may be joined again, and the device may still have its messages.
            for room_id in set(absent).difference(unsent, *self._reader.memberships.values()):
                del absent[room_id]
            indexes = {view: index for index, view in enumerate(set(sent.values()))}
            rooms = {room_id: indexes[view] for room_id, view in sent.items()}
            window = Window(list(indexes), rooms, dict(absent), self._rooms.began)
            streams[WINDOW_STREAM], era = await self._hub.front.cluster.call(
                store_window,
                self._reader.user_id,
                self._name,
                streams.get(WINDOW_STREAM, 0),
                window,
            )
            self._rooms.token.note_era(self._reader.home, era)
            self._stored_absent = window.absent
        self._stored = sent

    async def _read(self, request: SlidingRequest, is_strict: bool) -> tuple[JsonObject, bool]:
        body = request.body
        await self._hub.prepare(self._reader)
        await self._rooms.recheck_tags()
        if not await self._hub.survives(self._reader, self._rooms.token):
            raise _unknown_pos()
        if await self._account.refresh_labels() or not self._follow_activity(body):
            await self._select_afresh(body, is_strict)
        is_live = not self._rooms.is_first
        harvest = await self._rooms.harvest(is_strict=is_strict)
        # Again, so that a room key is never overtaken by the message that needs it.
        await self._hub.prepare(self._reader)
        lists = DeviceLists()
        ephemeral: JsonObject = {}
        rooms, new_rooms = self._room_results(request, harvest, lists, ephemeral, is_live)
        extensions, has_news = await self._account.read(
            body.extensions, self._rooms.token, new_rooms, lists, has_rooms=bool(rooms)
        )
        if body.extensions.e2ee.enabled and (lists.changed or lists.parted):
            joined = self._reader.joined_rooms()
            settled = await lists.settle(self._hub.front, request.user_id, joined)
            extensions["e2ee"]["device_lists"] = settled
            has_news |= any(settled.values())
        counts = {name: {"count": count} for name, count in self._selection.counts.items()}
        reply = {"lists": counts, "rooms": rooms, "extensions": extensions | ephemeral}
        return reply, has_news or bool(rooms or ephemeral)

    def _follow_activity(self, body: Body) -> bool:
        """Returns False if more has changed than the order of the rooms."""
        if self._shape != (body.lists, body.room_subscriptions) or self._watcher.moved:
            return False
        selection, old = self._selection, self._selection.views
        changed = self._watcher.changed
        fresh = {t.room_id: t.card for t in changed if selection.cards.get(t.room_id) is not t.card}
        if fresh and not reorder(selection, self._reader.user_id, body, fresh):
            return False
        if selection.views is not old:
            self._send_newcomers(old)
        return True

    async def _select_afresh(self, body: Body, is_strict: bool) -> None:
        self._shape = None
        if body.lists:
            await self._read_cards(is_strict)
            await self._read_spaces(body)
            await self._read_former_rooms(body)
        old, began_at = self._selection.views, self._rooms.token.streams[BEGINNING]
        self._selection = select(self._reader, body, self._account.labels, old, began_at)
        self._send_newcomers(old)
        self._shape = (body.lists, body.room_subscriptions)

    def _send_newcomers(self, old: dict[str, View]) -> None:
        views = self._selection.views
        for room_id, was in old.items():
            if (now := views.get(room_id)) is was or not was.limit or room_id in self._rooms.unsent:
                continue
            if not (now and now.limit and covers(was, now)):
                self._rooms.note_absence(room_id)
        self._rooms.unsent &= views.keys()
        for room_id, view in views.items():
            if room_id not in old or not covers(old[room_id], view):
                self._rooms.send_whole(room_id)

    async def _read_cards(self, is_strict: bool) -> None:
        """Rooms on a shard that does not answer go last for now, unless all must be known."""
        following = self._hub.front.tasks.spawn(
            self._hub.follow_rooms(self._reader, list(self._reader.joined_rooms()))
        )
        try:
            await asyncio.wait([following], timeout=None if is_strict else GRACE_S)
        finally:
            following.cancel()

    async def _read_former_rooms(self, body: Body) -> None:
        reader, former = self._reader, self._account.labels.former
        has_filter = any(wanted.filters for wanted in body.lists.values())
        began_at = self._rooms.token.streams[BEGINNING]
        while unknown := [
            (room_id, held.event_id)
            for room_id, held in listed(reader, self._selection.views, began_at).items()
            if has_filter and held.membership in ("leave", "ban") and held.event_id not in former
        ]:
            for room_id, event_id in unknown:
                card = self._selection.cards.get(room_id)
                if card is None or not (card.is_encrypted or card.room_type):
                    card = await card_at_leaving(self._hub.front.cluster, reader.user_id, room_id)
                former[event_id] = card

    async def _read_spaces(self, body: Body) -> None:
        filters = [wanted.filters for wanted in body.lists.values() if wanted.filters]
        spaces = {space for wanted in filters for space in wanted.spaces or ()}
        self._account.labels.children = {
            space: await self._hub.front.cluster.call(space_children, space)
            for space in spaces
            if self._hub.is_in(self._reader, space)
        }

    def _room_results(
        self,
        request: SlidingRequest,
        harvest: Harvest,
        lists: DeviceLists,
        ephemeral: JsonObject,
        is_live: bool,
    ) -> tuple[dict[str, msgspec.Raw], list[str]]:
        """With the rooms that are sent as `initial`."""
        views, unsent, front = self._selection.views, self._rooms.unsent, self._hub.front
        told: dict[str, bytes] = {}
        new_rooms = []
        self._counts.doubt(harvest.recounted)
        for excerpt in [*harvest.joined, *map(Excerpt, harvest.left)]:
            lists.add(news := excerpt.news)
            if (view := views.get(news.room_id)) and news.room_id not in unsent:
                fields = results.room_fields(front, excerpt, view, request.user_id, is_live)
                unread = if_finished(self._rooms.counts.unread.get(news.room_id))
                if self._counts.must_tell(news, unread) or fields:
                    told[news.room_id] = fields or results.NO_EVENTS
                if news.is_snapshot:
                    new_rooms.append(news.room_id)
                results.add_ephemeral(ephemeral, request.body.extensions, excerpt)
        for room_id, held in harvest.outside.items():
            if room_id in views:
                told[room_id] = results.outside_fields(held, told.get(room_id))
                if held.membership in PENDING:
                    new_rooms.append(room_id)
        rooms, direct = {}, self._account.labels.direct
        for room_id, fields in told.items():
            tail = self._reader.tails.get(room_id)
            unread = if_finished(self._rooms.counts.unread.get(room_id))
            card = tail.card if tail else self._selection.cards[room_id]
            rooms[room_id] = results.finished_room(
                fields, card.bumped_ms, unread, room_id in direct
            )
        if self._has_slid_meanwhile(harvest):
            self._shape = None
            self._watcher.wake()
        return rooms, new_rooms

    def _has_slid_meanwhile(self, harvest: Harvest) -> bool:
        """News that came while shards were being asked has not been seen by the lists."""
        cards, tails = self._selection.cards, self._reader.tails
        passed = [*harvest.asked, *(excerpt.news.room_id for excerpt in harvest.joined)]
        return self._selection.memberships != self._reader.position or any(
            room_id in tails and cards.get(room_id) is not tails[room_id].card for room_id in passed
        )
