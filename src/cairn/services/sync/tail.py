"""A room's last few seconds on a front, from which long-polls are answered with no call."""

from bisect import bisect_right
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from msgspec.structs import replace

from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.client.cards import BUMP_TYPES, ENCRYPTION_KEY
from cairn.rooms.client.cursors import position_token
from cairn.rooms.client.news import News, View, Viewer
from cairn.rooms.client.push_rules import HIGHLIGHT, NOTIFY
from cairn.rooms.client.rendering import with_transaction_id
from cairn.rooms.client.updates import (
    MAIN_THREAD,
    PRIVATE_RECEIPT,
    Correction,
    DeviceChange,
    Line,
    Presence,
    Receipt,
    Start,
    Typing,
    Update,
)
from cairn.rooms.store.head import Card

if TYPE_CHECKING:
    from cairn.services.sync.watcher import Watcher

UNKNOWN = 1 << 63
MAX_EXCERPTS = 64
NOBODY = Viewer("")


@dataclass(slots=True)
class Excerpt:
    """A room's news since some position, shared by every reader to whom it looks the same."""

    news: News
    senders: set[str] = field(default_factory=set)
    concerned: set[str] = field(default_factory=set)
    """Users who see it otherwise, for a transaction ID or a private receipt."""
    members_changed: set[str] = field(default_factory=set)
    notifying: int = 0
    """How many events notify under the predefined rules."""
    last_notifying: int = 0
    singled_out: set[str] = field(default_factory=set)
    """Users for whom that number is wrong, as they spoke, read or were mentioned."""
    is_eventful: bool = False
    """That number is not enough for anyone: there is a thread, a highlight or a redaction."""
    rendered: bytes | None = None
    """For the API that serves it to fill in."""


class Tail:
    __slots__ = (
        "_excerpts",
        "_positions",
        "card",
        "covers_from",
        "era",
        "position",
        "readers",
        "room_id",
        "shard",
        "updates",
        "waiting",
    )

    def __init__(self, room_id: str, shard: int) -> None:
        self.room_id = room_id
        self.shard = shard
        self.covers_from = UNKNOWN
        """Every update after this position is here."""
        self.position = UNKNOWN
        """Nothing has happened in the room after this position, as far as has been pushed."""
        self.era = 0
        self.updates: list[Update] = []
        self.card = Card()
        """Replaced, never changed, so that a list can tell whether it is up to date."""
        self.readers = 0
        self.waiting: set[Watcher] = set()
        """Those who have read everything. Each is told once, however much then happens."""
        self._positions: list[int] = []
        self._excerpts: dict[tuple[int, View], Excerpt] = {}

    def append(self, update: Update) -> None:
        position = update.position
        if isinstance(update, Start):
            self.trim(position)
            self.covers_from, self.card = max(self.covers_from, position), update.card
            self.era = update.era or self.era
        else:
            if isinstance(update, Line):
                self._note_line(update)
            elif isinstance(update, Correction) and update.type == ENCRYPTION_KEY[0]:
                self.card = replace(self.card, is_encrypted=True)
            # What an event causes can be pushed just ahead of it, though its position is later.
            index = bisect_right(self._positions, position)
            self.updates.insert(index, update)
            self._positions.insert(index, position)
        self.position = max(self.position, position)
        self._changed()

    def restart(self, position: int) -> None:
        self.covers_from = self.position = position
        self.updates.clear()
        self._positions.clear()
        self._changed()

    def trim(self, through: int) -> None:
        if count := bisect_right(self._positions, through):
            self.covers_from = self._positions[count - 1]
            del self.updates[:count], self._positions[:count]
            self._excerpts.clear()

    @property
    def is_followed(self) -> bool:
        return self.covers_from != UNKNOWN

    def after(self, position: int) -> list[Update]:
        return self.updates[bisect_right(self._positions, position) :]

    def excerpt(self, since: int, view: View, viewer: Viewer) -> Excerpt | None:
        """The news for a member who was joined at `since`, or None if only the shard can tell.

        A change to the viewer's own membership is always left to the shard, which holds their
        token back until their list of rooms agrees. So no token passes a departure unnoticed.
        """
        if since < self.covers_from:
            return None
        start = bisect_right(self._positions, since)
        key = (start, view)
        if key in self._excerpts:
            shared = self._excerpts[key]
        else:
            if len(self._excerpts) >= MAX_EXCERPTS:
                self._excerpts.clear()
            shared = self._excerpts[key] = self._cut(start, view, NOBODY)
        if viewer.user_id in shared.members_changed:
            return None
        if viewer.user_id in shared.concerned or not viewer.ignored.isdisjoint(shared.senders):
            return self._cut(start, view, viewer)
        return shared

    def _changed(self) -> None:
        if self._excerpts:
            self._excerpts.clear()
        if self.waiting:
            for watcher in self.waiting:
                watcher.notice(self)
            self.waiting.clear()

    def _note_line(self, line: Line) -> None:
        old = self.card
        bumped_ms = line.arrived_ms if line.type in BUMP_TYPES else old.bumped_ms
        is_encrypted = old.is_encrypted or (line.type, line.state_key) == ENCRYPTION_KEY
        self.card = Card(line.arrived_ms, bumped_ms, is_encrypted, old.room_type)
        if line.redacts:
            self._forget_event(line.redacts)

    def _forget_event(self, event_id: str) -> None:
        for update in reversed(self.updates):
            is_sender = isinstance(update, Line) and update.member_id == event_id
            if is_sender or (isinstance(update, Line | Correction) and update.event_id == event_id):
                self.trim(update.position)
                return

    def _cut(self, start: int, view: View, viewer: Viewer) -> Excerpt:
        excerpt = Excerpt(news := News(self.room_id))
        lines: list[Line | Correction] = []
        for update in self.updates[start:]:
            if isinstance(update, Line):
                lines.append(update)
                _add_alert(excerpt, update)
            elif isinstance(update, Typing):
                excerpt.senders.update(update.user_ids)
                news.typing = [user for user in update.user_ids if user not in viewer.ignored]
            elif isinstance(update, Receipt):
                _add_receipt(excerpt, update, viewer)
            elif isinstance(update, DeviceChange):
                news.devices.append(update)
            elif isinstance(update, Presence):
                news.presence.append(update)
            elif isinstance(update, Correction):
                lines.append(update)
        if lines:
            _add_lines(excerpt, lines, view, viewer)
        return excerpt


def _add_alert(excerpt: Excerpt, line: Line) -> None:
    alert = line.alert
    excerpt.senders.add(line.sender)
    excerpt.singled_out.add(line.sender)
    if alert.mentions:
        excerpt.singled_out.update(alert.mentions)
    if alert.level == HIGHLIGHT or alert.thread != MAIN_THREAD or line.redacts:
        excerpt.is_eventful = True
    elif alert.level == NOTIFY:
        excerpt.notifying += 1
        excerpt.last_notifying = line.position


def _add_receipt(excerpt: Excerpt, receipt: Receipt, viewer: Viewer) -> None:
    excerpt.singled_out.add(receipt.user_id)
    excerpt.senders.add(receipt.user_id)
    if receipt.kind == PRIVATE_RECEIPT:
        excerpt.concerned.add(receipt.user_id)
        if receipt.user_id != viewer.user_id:
            return
    if receipt.user_id not in viewer.ignored:
        excerpt.news.receipts.append(receipt)


def _add_lines(
    excerpt: Excerpt, lines: list[Line | Correction], view: View, viewer: Viewer
) -> None:
    """The rules are those of `rooms.client.stretch`, which works from the room itself."""
    news = excerpt.news
    shown: list[Line] = []
    unshown: dict[StateKey, Line | Correction] = {}
    final: dict[StateKey, Line | Correction] = {}
    space = view.limit
    for line in reversed(lines):
        key = None if line.state_key is None else (line.type, line.state_key)
        if isinstance(line, Line) and _is_wanted(line, news.room_id, view, viewer):
            if key in unshown and unshown[key] is final[key] and not view.state_after:
                space = 0
            if space:
                shown.append(line)
                space -= 1
            else:
                news.is_limited = True
        if key is not None:
            final.setdefault(key, line)
            if not shown or shown[-1] is not line:
                unshown.setdefault(key, line)
            news.summary = news.summary or line.summary
    shown.reverse()
    excerpt.members_changed = {state_key for kind, state_key in final if kind == names.MEMBER}
    ends = (shown[0].position - 1, shown[-1].position) if shown else (lines[-1].position, None)
    news.prev_batch = position_token(*ends)
    _add_timeline(excerpt, shown, viewer)
    news.state = [
        line.json
        for key, line in (final if view.state_after else unshown).items()
        if line.json and view.wants_state(*key, line.sender)
    ]
    if view.state.lazy_load_members and view.state.allows_type(names.MEMBER):
        _add_members(excerpt, shown)


def _is_wanted(line: Line, room_id: str, view: View, viewer: Viewer) -> bool:
    wanted = view.timeline
    return (
        (line.state_key is not None or line.sender not in viewer.ignored)
        and wanted.allows(line.type, line.sender, line.has_url)
        and wanted.allows_room(room_id)
    )


def _add_timeline(excerpt: Excerpt, shown: list[Line], viewer: Viewer) -> None:
    timeline = excerpt.news.timeline
    for line in shown:
        json = line.json
        if line.transaction:
            excerpt.concerned.add(line.sender)
            if line.sender == viewer.user_id and line.transaction[0] == viewer.device_id:
                json = with_transaction_id(json, line.transaction[1])
        timeline.append(json)


def _add_members(excerpt: Excerpt, shown: list[Line]) -> None:
    """A member event that changed in this stretch is in its timeline or its state already."""
    excerpt.news.members = {
        line.member_id: line.member
        for line in shown
        if line.member_id and line.sender not in excerpt.members_changed
    }
