"""`/sync`. A session is only a cache: any front can rebuild one from the token."""

from dataclasses import dataclass

from xxhash import xxh32_intdigest

from cairn.accounts.filters import read_filter
from cairn.cluster.front import Front
from cairn.protocol.errors import invalid_param
from cairn.rooms.views.filters import Filter, parse_filter, parse_stored_filter
from cairn.rooms.views.news import QUIET, View
from cairn.runtime.cache import Cache, cached, deep_size
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.sync.account import AccountStream
from cairn.services.sync.arrears import afresh
from cairn.services.sync.counting import count_rooms
from cairn.services.sync.echoes import harvest_around_echoes
from cairn.services.sync.harvest import Scope
from cairn.services.sync.hub import Hub
from cairn.services.sync.presence import LINGER_S, Attendance, Reporter
from cairn.services.sync.read_ahead import ReadAhead
from cairn.services.sync.reply import Reply, Style
from cairn.services.sync.rooms import RoomReader
from cairn.services.sync.shelf import Session, Shelf
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import ISSUER, Token, parse_token

DEFAULT_TIMELINE_LIMIT = 10
MAX_TIMEOUT_S = 300.0
SESSION_BYTES, ROOM_BYTES, MEMBER_BYTES = 4000, 600, 150

STORED_FILTERS = MemoryClass("stored filters", 16 * MIB)
SCOPES = MemoryClass("sync scopes", 4 * MIB)


@dataclass(slots=True)
class SyncRequest:
    user_id: str
    device_id: str
    since: str | None
    timeout_s: float
    filter: str
    """JSON, the ID of a stored filter, or nothing."""
    state_name: str
    """`state`, or a name for the state at the end of the timeline."""
    full_state: bool
    presence: str
    author: str = ""
    """See `Requester.author`."""


def _shape_of(request: SyncRequest) -> tuple[str, str, str]:
    return request.filter, request.state_name, request.author


class Syncs:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._hub = front.service(Hub)
        self._shelf: Shelf[_Session] = Shelf(front)
        self.dismiss = self._shelf.dismiss
        self._filters: Cache[tuple[str, str], str] = Cache(STORED_FILTERS)

    async def sync(self, request: SyncRequest) -> bytes:
        key = request.user_id, request.device_id
        session = self._shelf.take(key)
        try:
            if session is None or session.shape != _shape_of(request):
                old, session = session, _Session(self._hub, request, await self._filter(request))
                if old is not None:
                    self._shelf.close(old)
                self._shelf.reserve(session)
            return await session.sync(request)
        except BaseException:
            if session is not None:
                session.stop_asking()
            raise
        finally:
            if session is not None:
                self._shelf.put(session)

    def continues(self, request: SyncRequest) -> bool:
        """Whether this front gave the device its last reply."""
        session = self._shelf.peek((request.user_id, request.device_id))
        return session is not None and session.next_batch == request.since

    def keep(self, user_id: str, device_id: str) -> None:
        """The device is busy with its last reply, so its session is not idle."""
        if (session := self._shelf.take((user_id, device_id))) is not None:
            self._shelf.put(session)

    async def _filter(self, request: SyncRequest) -> Filter:
        if not request.filter or request.filter.startswith("{"):
            return parse_filter(request.filter or "{}")
        key = (request.user_id, request.filter)
        if (known := self._filters.get(key)) is None:
            if (stored := await self._front.cluster.call(read_filter, *key)) is None:
                raise invalid_param("No such filter")
            known = self._filters[key] = stored.decode()
        return parse_stored_filter(known)


def mark_of(front: str) -> int:
    """What stands for a front in its tokens."""
    return xxh32_intdigest(front.encode())


@cached(SCOPES)
def _scope(wanted: Filter, state_after: bool) -> Scope:
    room = wanted.room
    limit = room.timeline.capped_limit(DEFAULT_TIMELINE_LIMIT)
    may_grow = room.timeline.limit is None
    view = View(limit, room.timeline, room.state, room.ephemeral, state_after, may_grow=may_grow)
    return Scope(lambda room_id: view if room.allows_room(room_id) else QUIET, room.include_leave)


class _Session(Session):
    def __init__(self, hub: Hub, request: SyncRequest, wanted: Filter) -> None:
        self.key = (request.user_id, request.device_id)
        self.shape = _shape_of(request)
        self._fixed_bytes = SESSION_BYTES + deep_size(request.filter, wanted)
        self._is_interrupted = False
        self._hub = hub
        self._watcher = Watcher(hub, request.user_id, request.device_id, request.author)
        self._style = Style(hub.front, request.user_id, wanted, request.state_name)
        self._rooms = RoomReader(self._watcher, _scope(wanted, request.state_name != "state"))
        self._account = AccountStream(self._watcher)
        self._attendance = Attendance(hub.front, wanted.presence)
        self._reporter = Reporter(hub.front, *self.key)
        self._read_ahead = hub.front.service(ReadAhead)
        self._limited: dict[str, str] = {}
        """The `prev_batch` of each room that has a gap in the latest reply."""
        self.next_batch: str | None = None
        """None unless the session stands exactly where its last reply left the device."""

    async def sync(self, request: SyncRequest) -> bytes:
        deadline = monotonic_s() + min(request.timeout_s, MAX_TIMEOUT_S)
        is_strict = not request.timeout_s or request.since is None or request.full_state
        is_known = request.since == self.next_batch and request.since and not request.full_state
        self.next_batch = None
        wait_s = self._reporter.report(request.presence, deadline)
        if is_strict or not is_known:
            await self._start(request, is_known=bool(is_known), is_strict=is_strict)
        else:
            await self._watcher.wait(wait_s)
        while True:
            if is_known:
                reply = await self._read(is_strict)
            else:
                async with self._hub.whole_reads.take():
                    reply, is_known = await self._read(is_strict), True
            if reply is None:
                return await self._without_rooms(request)
            if (
                is_strict
                or reply.has_news()
                or self._hub.is_stopping
                or self._is_interrupted
                or monotonic_s() >= deadline
            ):
                break
            if self._attendance.pending:
                deadline = min(deadline, monotonic_s() + LINGER_S)
            await self._watcher.wait(self._reporter.report(request.presence, deadline))
        if self._attendance.pending:
            reply.add_events("presence", self._attendance.take())
        self._rooms.full_state = False
        if self._limited and request.since:
            self._read_ahead.offer(self._watcher, request.since, self._limited)
        self.next_batch = self._rooms.token_for_client()
        return reply.finish(self.next_batch, self._account.key_counts)

    async def _without_rooms(self, request: SyncRequest) -> bytes:
        """The rooms stay where the device's token had them, until all their keys have gone."""
        await self._start(request, is_known=False, is_strict=False)
        await self._check_token()
        await self._account.read(self._rooms.token, reply := Reply(self._style), drains=True)
        await self._add_device_lists(reply)
        self.next_batch = self._rooms.token_for_client()
        return reply.finish(self.next_batch, self._account.key_counts)

    def memory_bytes(self) -> int:
        rooms, members = len(self._watcher.reader.tails), len(self._style.sent_members)
        return self._fixed_bytes + ROOM_BYTES * rooms + MEMBER_BYTES * members

    def interrupt(self) -> None:
        self._is_interrupted = True
        self._watcher.wake()

    def stop_asking(self) -> None:
        """After a request that failed, the next starts from its token and asks again."""
        self._rooms.stop()

    def close(self) -> None:
        self._rooms.stop()
        self._read_ahead.withdraw(self._watcher)
        self._watcher.close()

    async def _start(self, request: SyncRequest, *, is_known: bool, is_strict: bool) -> None:
        hub, reader = self._hub, self._watcher.reader
        since = None if is_known else request.since
        token = None if since is None else parse_token(since, hub.front.cluster.shard_count)
        # A token from another front can be ahead of what has been pushed to this one.
        if is_strict or (token is not None and token.memberships > reader.position):
            await hub.front.feeds.flush([reader.home, *reader.memberships])
        await hub.prepare(reader)
        if not is_known:
            self._resume(token, request.full_state)

    def _resume(self, token: Token | None, full_state: bool) -> None:
        self._style.sent_members.clear()
        self._style.counts.forget()
        self._rooms.resume(token, full_state)
        self._rooms.token.streams[ISSUER] = mark_of(self._hub.front.name)

    async def _check_era(self) -> None:
        """After a rollback the device starts from nothing, and every timeline is `limited`."""
        if not await self._hub.survives(self._watcher.reader, self._rooms.token):
            self._account = AccountStream(self._watcher)
            reader, shard_of = self._watcher.reader, self._hub.front.cluster.shard_of
            token = afresh(self._rooms.token, reader.home, reader.lineage.current, shard_of)
            self._resume(token, self._rooms.full_state)

    async def _check_token(self) -> None:
        reader = self._watcher.reader
        if not reader.is_ready():
            await self._hub.prepare(reader)
        await self._rooms.recheck_tags()
        if self._rooms.token.eras.get(reader.home) != reader.lineage.current:
            await self._check_era()

    async def _read(self, is_strict: bool) -> Reply | None:
        """None if more to-device messages wait than can go with the rooms."""
        reader, reply = self._watcher.reader, Reply(self._style)
        await self._check_token()
        harvest = await harvest_around_echoes(self._rooms, self._watcher, is_strict)
        self._style.counts.doubt(harvest.recounted)
        reply.add_joined(harvest.joined, self._rooms.counts.unread)
        self._limited = {
            news.room_id: news.prev_batch
            for excerpt in harvest.joined
            if (news := excerpt.news).is_limited and news.room_id in reply.joined
        }
        for news in harvest.left:
            reply.add_left(news)
        for room_id, held in harvest.outside.items():
            reply.add_outside(room_id, held)
        if reply.presence:
            await self._attendance.add(reply.presence, reader)
        token = self._rooms.token
        # After the rooms, so that a room key is never overtaken by the message that needs it.
        if harvest.joined and not self._hub.front.feeds.is_leased(reader.home):
            await self._hub.prepare(reader)
        if self._account.is_stale(token, reply) and await self._account.read(token, reply):
            return None
        if reply.uncounted:
            known, cluster = self._rooms.counts.unread, self._hub.front.cluster
            unknown = [room_id for room_id in reply.uncounted if room_id not in known]
            counted, _ = await count_rooms(cluster, self._rooms.viewer, unknown)
            reply.add_counts(known | counted)
        await self._add_device_lists(reply)
        return reply

    async def _add_device_lists(self, reply: Reply) -> None:
        reader, lists = self._watcher.reader, reply.device_lists
        if lists.changed or lists.parted:
            joined = reader.joined_rooms() if lists.parted else set()
            settled = await lists.settle(self._hub.front, reader.user_id, joined)
            if any(settled.values()):
                reply.add_field("device_lists", settled)
