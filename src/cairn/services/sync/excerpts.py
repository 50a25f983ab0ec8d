"""A room's news since some position, made from its chunks by the rules in `sync_rules`."""

from bisect import bisect_right
from operator import attrgetter

from msgspec import Raw
from msgspec.structs import replace

from cairn.protocol.names import StateKey
from cairn.rooms.history.cursors import position_token
from cairn.rooms.views.filters import MAX_LIMIT
from cairn.rooms.views.news import QUIET, Echo, Missed, News, View, Viewer
from cairn.rooms.views.push_rules import HIGHLIGHT, NOTIFY
from cairn.rooms.views.rendering import with_transaction_id
from cairn.rooms.views.sync_rules import (
    MAX_TIMELINE_BYTES,
    is_wanted,
    lazy_members,
    newest_loser,
    state_beside,
)
from cairn.rooms.views.updates import MAIN_THREAD, PRIVATE_RECEIPT, Chunk, Correction, Line

position_of = attrgetter("position")
_NOBODY: frozenset[str] = frozenset()
_STAND_IN_BYTES = 400


class Excerpt:
    """It is shared by every reader to whom it looks the same."""

    __slots__ = (
        "concerned",
        "ephemeral",
        "first",
        "follows",
        "is_eventful",
        "last_notifying",
        "memory_bytes",
        "needs_shard",
        "news",
        "notifying",
        "past_gap",
        "rendered",
        "senders",
        "singled_out",
    )

    def __init__(self, news: News) -> None:
        self.news = news
        self.follows = self.first = 0
        """It is the news since any position from the one up to the other, if they are known."""
        self.senders: frozenset[str] | set[str] = _NOBODY
        self.concerned = _NOBODY
        """Users who see it otherwise, for a transaction ID or a private receipt."""
        self.notifying = self.last_notifying = 0
        """How many events notify under the predefined rules, and the position of the last."""
        self.singled_out: frozenset[str] | set[str] = _NOBODY
        """Users for whom that number is wrong, as they spoke, read or were mentioned."""
        self.is_eventful = False
        """That number is not enough for anyone: there is a thread, a highlight, a redaction
        or state that notifies."""
        self.past_gap: tuple[int, ...] = ()
        """The positions of a `limited` timeline's events, which must come with their bundles."""
        self.rendered: bytes | None = None
        self.ephemeral: dict[str, Raw] | None = None
        """These two are for the API that serves it to fill in."""
        self.memory_bytes = 0
        self.needs_shard = False
        """Only the shard can bring this viewer's gap in parts."""


def joined(chunks: list[Chunk], since: int) -> Chunk:
    """What these have after a position, which only the first can straddle."""
    first = chunks[0]
    if len(chunks) == 1 and since < first.first:
        return first
    whole = Chunk(first.first, chunks[-1].position)
    for chunk in chunks:
        whole.lines += chunk.lines
        whole.receipts += chunk.receipts
        whole.devices += chunk.devices
        whole.presence += chunk.presence
        whole.typing = chunk.typing or whole.typing
    if since >= first.first:
        for updates in (whole.lines, whole.receipts, whole.devices, whole.presence):
            del updates[: bisect_right(updates, since, key=position_of)]
        if whole.typing and whole.typing.position <= since:
            whole.typing = None
    return whole


def excerpt_of(room_id: str, chunk: Chunk, view: View, viewer: Viewer) -> Excerpt:
    excerpt = Excerpt(news := News(room_id, devices=chunk.devices, presence=chunk.presence))
    if view is QUIET:
        return excerpt
    senders = excerpt.senders = excerpt.singled_out = set()
    if chunk.receipts:
        senders.update([receipt.user_id for receipt in chunk.receipts])
        _add_receipts(excerpt, chunk, viewer)
    if chunk.lines:
        events = [line for line in chunk.lines if isinstance(line, Line)]
        senders.update([line.sender for line in events])
        _add_alerts(excerpt, events)
        _add_lines(excerpt, chunk.lines, events, view, viewer)
        if view.may_grow and news.is_limited:
            excerpt.concerned = excerpt.concerned.union(e.sender for e in events if e.transaction)
            if viewer.user_id in excerpt.concerned and _echo(chunk.lines, events, viewer):
                if view.limit < len(events) <= MAX_LIMIT:
                    return excerpt_of(room_id, chunk, replace(view, limit=MAX_LIMIT), viewer)
                excerpt.needs_shard = True
    if chunk.typing is not None:
        typists = chunk.typing.user_ids
        news.typing = [user_id for user_id in typists if user_id not in viewer.ignored]
        excerpt.senders = senders.union(typists)
    return excerpt


def _add_receipts(excerpt: Excerpt, chunk: Chunk, viewer: Viewer) -> None:
    receipts = chunk.receipts
    private = [receipt.user_id for receipt in receipts if receipt.kind == PRIVATE_RECEIPT]
    if private or viewer.ignored:
        excerpt.concerned = frozenset(private)
        receipts = [receipt for receipt in receipts if viewer.sees_receipt(receipt)]
    excerpt.news.receipts = receipts
    excerpt.memory_bytes += 200 * len(receipts)


def _add_alerts(excerpt: Excerpt, events: list[Line]) -> None:
    for line in events:
        alert = line.alert
        if alert.mentions:
            excerpt.singled_out = excerpt.singled_out.union(alert.mentions)
        if alert.level == HIGHLIGHT or alert.thread != MAIN_THREAD or line.redacts:
            excerpt.is_eventful = True
        elif alert.level == NOTIFY:
            excerpt.is_eventful |= not alert.is_speech
            excerpt.notifying += 1
            excerpt.last_notifying = line.position


def _add_lines(
    excerpt: Excerpt,
    lines: list[Line | Correction],
    events: list[Line],
    view: View,
    viewer: Viewer,
) -> None:
    news = excerpt.news
    shown = _newest_wanted(excerpt, events, view, viewer)
    changes: dict[StateKey, Line | Correction] = {}
    if state_lines := [line for line in lines if line.state_key is not None]:
        changes = {(line.type, line.state_key or ""): line for line in state_lines}
        news.summary = next((line.summary for line in reversed(state_lines) if line.summary), None)
        shown = _add_state(excerpt, shown, state_lines, dict(changes), view)
    ends = (shown[0].position - 1, shown[-1].position) if shown else (lines[-1].position, None)
    news.prev_batch = position_token(*ends)
    news.timeline = [line.json for line in shown]
    if news.is_limited:
        excerpt.past_gap = tuple(map(position_of, shown))
    if sent_here := [line.sender for line in shown if line.transaction]:
        excerpt.concerned = excerpt.concerned.union(sent_here)
        if viewer.user_id in excerpt.concerned:
            news.timeline = [as_seen(line, viewer) for line in shown]
            news.echo = _echo(lines, shown, viewer) if news.is_limited else None
    if view.limit and len(shown) < len(events):
        told = {line.position for line in shown}
        news.redactions = [
            Missed(line.position, line.redacts, line.arrived_ms)
            for line in events
            if line.redacts and line.position not in told
        ]
        excerpt.memory_bytes += _STAND_IN_BYTES * len(news.redactions)
    if view.state.lazy_load_members:
        speakers = {line.sender: line for line in shown if line.member_id}
        for user_id in lazy_members(view, speakers, changes):
            news.members[speakers[user_id].member_id] = speakers[user_id].member


def _echo(lines: list[Line | Correction], shown: list[Line], viewer: Viewer) -> Echo | None:
    if not (own := [index for index, line in enumerate(shown) if _is_own(line, viewer)]):
        return None
    events = (line for line in lines if isinstance(line, Line))
    lacked = next((line for line in events if not _is_own(line, viewer)), None)
    if lacked is None or lacked.position > shown[own[-1]].position:
        return None
    position = shown[own[0]].position
    is_final = all(line.state_key is None or line.position < position for line in lines)
    return Echo(own[0], position, shown[-1].position, is_final)


def _newest_wanted(excerpt: Excerpt, events: list[Line], view: View, viewer: Viewer) -> list[Line]:
    wanted = view.timeline
    if viewer.ignored or not wanted.allows_all:
        events = [
            e
            for e in (events if wanted.allows_room(excerpt.news.room_id) else ())
            if is_wanted(wanted, viewer, e.type, e.sender, e.state_key is not None, e.has_url)
        ]
    shown = events[-view.limit :] if view.limit else []
    while (size := sum([len(line.json) for line in shown])) > MAX_TIMELINE_BYTES:
        shown = shown[len(shown) // 2 :]
    excerpt.memory_bytes += size
    excerpt.news.is_limited = len(shown) < len(events)
    return shown


def _add_state(
    excerpt: Excerpt,
    shown: list[Line],
    state_lines: list[Line | Correction],
    final: dict[StateKey, Line | Correction],
    view: View,
) -> list[Line]:
    """Returns the timeline, which may have had to be shortened."""
    keyed = [((line.type, line.state_key), line) for line in shown if line.state_key is not None]
    if loser := newest_loser(view, reversed(keyed), lambda key, line: final[key] is line):
        excerpt.news.is_limited = True
        shown = [line for line in shown if line.position > loser.position]
        keyed = [pair for pair in keyed if pair[1].position > loser.position]
    replaced: dict[int, Line | Correction] = {}
    if len(final) < len(state_lines):
        latest: dict[tuple[str, str | None], Line | Correction] = {}
        for line in state_lines:
            if earlier := latest.get((line.type, line.state_key)):
                replaced[id(line)] = earlier
            latest[line.type, line.state_key] = line
    state = state_beside(view, final, dict(reversed(keyed)), lambda _, at: replaced.get(id(at)))
    excerpt.news.state = [
        line.json for key, line in state.items() if view.wants_state(*key, line.sender)
    ]
    excerpt.memory_bytes += sum(map(len, excerpt.news.state))
    return shown


def as_seen(line: Line, viewer: Viewer) -> bytes:
    own = _transaction_id(line, viewer)
    return with_transaction_id(line.json, own) if own else line.json


def _is_own(line: Line, viewer: Viewer) -> bool:
    return _transaction_id(line, viewer) is not None


def _transaction_id(line: Line, viewer: Viewer) -> str | None:
    """If the viewer's own device sent the event. Empty if the ID has expired."""
    own = line.sender == viewer.user_id and line.transaction
    return own[1] if own and own[0] == viewer.device_id else None
