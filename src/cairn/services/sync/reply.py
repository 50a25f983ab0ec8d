"""A `/sync` reply, put together from JSON that was rendered once for many readers."""

import msgspec
from msgspec import Raw

from cairn.accounts.memberships import Membership
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.rooms.ephemeral.receipts import receipt_content
from cairn.rooms.views.filters import EventFilter, Filter
from cairn.rooms.views.news import OLDER_THREADS, News, Unread, if_finished
from cairn.rooms.views.summary import heroes_for
from cairn.rooms.views.updates import MAIN_THREAD, Presence, Summary
from cairn.services.history.markers import compacted_key, has_stand_ins, timeline_of
from cairn.services.sync.counting import Told
from cairn.services.sync.device_lists import DeviceLists
from cairn.services.sync.excerpts import Excerpt

MAX_REMEMBERED_MEMBERS = 2000

_encode = msgspec.json.Encoder().encode
_OPENING = b'{"next_batch":"'
_COUNT = b'{"notification_count":%d,"highlight_count":%d}'
_OUTSIDE = {
    "invite": ("invite", b'"invite_state":{"events":%b}'),
    "knock": ("knock", b'"knock_state":{"events":%b}'),
    "leave": ("leave", b'"timeline":{"events":%b,"limited":false},"state":{"events":[]}'),
}


class Style:
    """How one device's rooms are written out, and which members it has been sent."""

    __slots__ = ("counts", "filter", "front", "sent_members", "state_opening", "user_id")

    def __init__(self, front: Front, user_id: str, wanted: Filter, state_name: str) -> None:
        self.front = front
        self.user_id = user_id
        self.filter = wanted
        self.state_opening = b',"%b":{"events":[' % state_name.encode()
        self.sent_members: set[str] = set()
        self.counts = Told(user_id)


class Reply:
    __slots__ = (
        "_fields",
        "_others",
        "_style",
        "device_lists",
        "filter",
        "is_urgent",
        "joined",
        "left",
        "new_rooms",
        "presence",
        "uncounted",
    )

    def __init__(self, style: Style) -> None:
        self.filter = style.filter
        self.joined: dict[str, bytes] = {}
        """Each room's fields, as the inside of a JSON object."""
        self.left: dict[str, bytes] = {}
        self.presence: list[Presence] = []
        self.new_rooms: list[str] = []
        """Those of which the device knew nothing."""
        self.uncounted: list[str] = []
        """Joined rooms that are here only for their account data."""
        self.device_lists = DeviceLists()
        self.is_urgent = False
        """Worth sending even with nothing else in it."""
        self._style = style
        self._others: dict[str, dict[str, bytes]] = {}
        self._fields: list[bytes] = []

    def has_news(self) -> bool:
        return bool(self.joined or self.left or self._others or self._fields or self.is_urgent)

    def add_events(self, name: str, events: list[bytes]) -> None:
        """Add a top-level section such as `presence`, unless it is empty."""
        if events:
            self._fields.append(b'"%b":{"events":[%b]}' % (name.encode(), b",".join(events)))

    def add_field(self, name: str, value: object) -> None:
        self._fields.append(b'"%b":%b' % (name.encode(), _encode(value)))

    def add_room_field(self, room_id: str, field: bytes) -> None:
        """Add `"name":value` to a joined room, which need have no other news."""
        if self.filter.room.allows_room(room_id):
            section = self.left if room_id in self.left else self.joined
            if room_id not in section:
                self.uncounted.append(room_id)
            section[room_id] = (section.get(room_id) or self._nothing()) + b"," + field

    def add_counts(self, unread: dict[str, Unread]) -> None:
        """For the `uncounted`, since clients take a room with no counts to have nothing unread."""
        for room_id in self.uncounted:
            count = if_finished(unread.get(room_id))
            self.joined[room_id] += _counts(count, self.filter.room.timeline)

    def add_joined(self, excerpts: list[Excerpt], unread: dict[str, Unread]) -> None:
        wanted = self.filter.room
        for excerpt in excerpts:
            news = excerpt.news
            if news.devices:
                self.device_lists.add(news)
            if news.presence:
                self.presence += news.presence
            if not wanted.allows_room(news.room_id):
                continue
            if news.is_snapshot:
                self.new_rooms.append(news.room_id)
            # Readers share an excerpt only if their views are equal, and so are these filters.
            if excerpt.rendered is None:
                excerpt.rendered = self._shared_fields(news)
            count = if_finished(unread.get(news.room_id))
            if self._style.counts.must_tell(news, count) or excerpt.rendered:
                fields = (excerpt.rendered or self._timeline(news)) + self._own_fields(news)
                self.joined[news.room_id] = fields + _counts(count, wanted.timeline)

    def add_left(self, news: News) -> None:
        self.device_lists.add(news)
        self.presence += news.presence
        if not self.filter.room.allows_room(news.room_id):
            return
        self.left[news.room_id] = self._timeline(news) + self._own_fields(news)
        if news.is_snapshot:
            self.new_rooms.append(news.room_id)

    def add_outside(self, room_id: str, held: Membership) -> None:
        section, template = _OUTSIDE.get(held.membership, _OUTSIDE["leave"])
        rooms = self.left if section == "leave" else self._others.setdefault(section, {})
        rooms[room_id] = template % held.shown

    def finish(self, next_batch: str, key_counts: bytes) -> bytes:
        """In one join, as each copy of a first sync would be megabytes of fresh memory."""
        parts = [_OPENING, next_batch.encode(), b'",', b",".join([key_counts, *self._fields])]
        lead, closing = b',"rooms":{"', b"}"
        for name, rooms in (("join", self.joined), ("leave", self.left), *self._others.items()):
            if rooms:
                parts += (lead, name.encode(), b'":{')
                for room_id, fields in rooms.items():
                    parts += (_encode(room_id), b":{", fields, b"},")
                parts[-1] = b"}}"
                lead, closing = b',"', b"}}"
        parts.append(closing)
        return b"".join(parts)

    def _nothing(self) -> bytes:
        return b'"timeline":{"events":[],"limited":false}%b]}' % self._style.state_opening

    def _shared_fields(self, news: News) -> bytes:
        """Empty if the filter leaves nothing to tell."""
        ephemeral = (
            self._ephemeral(news) if self.filter.room.ephemeral.allows_room(news.room_id) else []
        )
        has_news = ephemeral or news.timeline or news.state or news.is_limited or news.is_snapshot
        if not (has_news or has_stand_ins(self._style.front, news, self.filter.room.timeline)):
            return b""
        return b'%b,"ephemeral":{"events":%b}' % (self._timeline(news), _encode(ephemeral))

    def _timeline(self, news: News) -> bytes:
        more = b',"prev_batch":"%b"' % news.prev_batch.encode() if news.prev_batch else b""
        if news.cut is not None:
            more += b"," + _encode(compacted_key(self._style.front, news.room_id, news.cut))[1:-1]
        limited = b"true" if news.is_limited else b"false"
        events = timeline_of(self._style.front, news, self.filter.room.timeline)
        return b'"timeline":{"events":[%b],"limited":%b%b}' % (events, limited, more)

    def _ephemeral(self, news: News) -> list[JsonObject]:
        wanted, events = self.filter.room.ephemeral, []
        if news.typing is not None and wanted.allows_type("m.typing"):
            events.append({"type": "m.typing", "content": {"user_ids": news.typing}})
        if news.receipts and wanted.allows_type("m.receipt"):
            events.append({"type": "m.receipt", "content": receipt_content(news.receipts)})
        return events

    def _own_fields(self, news: News) -> bytes:
        style, state = self._style, news.state
        if members := news.members:
            sent = style.sent_members
            if news.is_snapshot or self.filter.room.state.include_redundant_members:
                state = [*state, *members.values()]
            elif unsent := members.keys() - sent:
                state = state + [members[event_id] for event_id in unsent]
            if state is not news.state:
                if len(sent) > MAX_REMEMBERED_MEMBERS:
                    sent.clear()
                sent.update(members)
        fields = b"%b%b]}" % (style.state_opening, b",".join(state))
        return fields if news.summary is None else fields + _summary(news.summary, style.user_id)


def next_batch_in(finished: bytes) -> str:
    return finished[len(_OPENING) : finished.index(b'"', len(_OPENING))].decode()


def _counts(unread: Unread | None, wanted: EventFilter) -> bytes:
    if unread is None:
        return b""
    if not wanted.unread_thread_notifications:
        return b',"unread_notifications":' + _COUNT % unread.totals()
    listed = unread.counts.keys() - {MAIN_THREAD, OLDER_THREADS}
    threads = {name: Raw(_COUNT % tuple(unread.counts[name][:2])) for name in listed}
    # Clients add the threads to the main count, so that has those which are too old to be listed.
    rest = [count for name, count in unread.counts.items() if name not in listed]
    totals = sum(count[0] for count in rest), sum(count[1] for count in rest)
    main = b',"unread_notifications":' + _COUNT % totals
    return main + b',"unread_thread_notifications":' + _encode(threads) if threads else main


def _summary(summary: Summary, user_id: str) -> bytes:
    fields: JsonObject = {
        "m.joined_member_count": summary.joined,
        "m.invited_member_count": summary.invited,
    }
    if summary.heroes is not None:
        fields["m.heroes"] = heroes_for(summary, user_id)
    return b',"summary":' + _encode(fields)
