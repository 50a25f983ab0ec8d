"""A reader's news from all their rooms in one shard, when a front's tails cannot give it."""

from itertools import chain

import msgspec
from msgspec.structs import replace

from cairn.accounts.memberships import PENDING
from cairn.cluster.shard.eras import ANY_ERA, Eras
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.net.rpc.connection import MAX_MESSAGE_BYTES
from cairn.protocol.names import MEMBER
from cairn.rooms.ephemeral.companions import device_changes, everyone_departed, everyone_tracked
from cairn.rooms.ephemeral.presence import presence_in, withdrawals_in
from cairn.rooms.ephemeral.receipts import receipts_after, receipts_for
from cairn.rooms.ephemeral.typists import Typists
from cairn.rooms.history.cursors import position_token
from cairn.rooms.notifications.unread import unread_in
from cairn.rooms.notifications.verdicts import Allowance
from cairn.rooms.past.member_events import MAX_STEPS, member_events_from
from cairn.rooms.registry import in_storage_order, open_room
from cairn.rooms.sync import state_news
from cairn.rooms.sync.missed_redactions import (
    MAX_AT_DEPARTURE,
    MAX_STAND_INS,
    NOTHING,
    UNKNOWN,
    Owed,
    add_missed,
)
from cairn.rooms.sync.state_news import StateNews
from cairn.rooms.sync.stretch import Stretch
from cairn.rooms.sync.unlisted import Former, Held, held_at, is_lost, version_by
from cairn.rooms.views.failures import contained
from cairn.rooms.views.gists import own_gists
from cairn.rooms.views.news import COUNTS_ONLY, QUIET, News, Unlisted, Unread, View, Viewer
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.summary import summary_of
from cairn.rooms.views.updates import DeviceChange
from cairn.runtime.clock import monotonic_s

FULL_ANSWER_BYTES = 8 << 20
PART_S = 5.0
"""An answer ends after this long, so that a request which is given up loses little work."""
MAX_ROOM_BYTES = MAX_MESSAGE_BYTES - 2 * FULL_ANSWER_BYTES


class Want(msgspec.Struct, array_like=True, gc=False):
    room_id: str
    moved_at: int
    """Where the reader's membership last changed in this room, as their own shard has it."""
    has_left: bool = False
    is_new: bool = False
    """The reader has just joined."""
    is_unsent: bool = False
    """The reader has nothing of this room, though they may have been in it for long."""
    view: int = 0
    needs_count: bool = False
    """Give the room's unread counts even if it has no news."""
    is_outside: bool = False
    """The reader's own shard tells of their membership. Give only a departure that it replaced."""
    since: int | None = None
    """Replaces the question's, if the last reply stopped early in this room."""
    owed: Owed | None = None
    """Set if the reader may lack redactions from before this question's stretch."""
    unlisted: Unlisted | None = None
    former: Former | None = None
    """What is known of the reader's state, if the token is lost."""

    @property
    def is_token_lost(self) -> bool:
        return self.owed is not None and self.owed.held_to == UNKNOWN


class Question(msgspec.Struct, array_like=True):
    viewer: Viewer
    views: list[View]
    wants: list[Want]
    since: int | None
    """None for a first sync."""
    full_state: bool = False
    era: int = ANY_ERA
    """That of `since`."""
    through: int = 0
    """The position of the answer that this goes on from."""
    stops: int = 0
    """In how many rooms the answer may end before the newest event."""


class Answer(msgspec.Struct, array_like=True):
    position: int
    joined: list[News] = []
    left: list[News] = []
    unread: dict[str, Unread] = {}
    unanswered: list[Want] = []
    """To be asked again, as the answer is large or late enough."""
    failed: list[str] = []
    """Rooms that could not be read."""
    era: int = 0
    was_rolled_back: bool = False
    """The question's position is not in this shard's history, so every room is sent whole."""

    def end_redactions_alike(self) -> int:
        """If some room has more to tell of, end every room's at one position, and return that."""
        ends = [news.redactions[-1].position for news in self.joined if news.has_more_redactions]
        end = min(ends, default=0)
        for news in self.joined if ends else ():
            news.redactions = [each for each in news.redactions if each.position <= end]
        return end


@operation("rooms.catch_up")
def catch_up(shard: Shard, index: int, question: Question) -> Answer | None:
    """None if a membership has changed and the reader's shard has yet to hear. Ask again soon."""
    eras = shard.local(Eras)
    shard.local(Typists)  # It takes a position when it is made.
    answer = Answer(question.through or shard.position, era=eras.current)
    if question.since and not eras.has(question.era, question.since):
        owed = Owed(eras.surviving(question.era, question.since), UNKNOWN)
        since, answer.was_rolled_back, question.since = question.since, True, 0
        for want in question.wants:
            if not want.is_token_lost:
                want.former = Former(want.since or since, question.era)
            after = min(owed.after, want.since or UNKNOWN, (want.owed or owed).after)
            want.is_new, want.since, want.owed = True, None, Owed(after, UNKNOWN)
    wants = in_storage_order(shard, question.wants, lambda want: want.room_id)
    size, deadline, allowance = 0, monotonic_s() + PART_S, Allowance()
    for done, want in enumerate(wants):
        if size > FULL_ANSWER_BYTES or (done and monotonic_s() > deadline):
            answer.unanswered.append(want)
            continue
        told = answer.left if want.has_left else answer.joined
        count = len(told)
        answer.failed.append(want.room_id)
        with contained(shard, want.room_id):
            if not _add_room(shard, question, want, answer, allowance):
                return None
            if len(told) > count:
                question.stops -= told[-1].stops_at is not None
                size += (room_bytes := _size(told[-1]))
                if room_bytes > MAX_ROOM_BYTES:
                    del told[-1]
                    raise OverflowError(f"The room's news has {room_bytes} bytes")
            answer.failed.pop()
        shard.pause()
    return answer


@operation("rooms.count_unread")
def count_unread(
    shard: Shard, index: int, viewer: Viewer, room_ids: list[str]
) -> dict[str, Unread]:
    """For rooms whose news a front has. One that the viewer is not in is left out."""
    counts, through, allowance = {}, shard.position, Allowance()
    for room_id in room_ids:
        with contained(shard, room_id):
            if (room := open_room(shard, room_id)) and (sight := Sight(room, viewer)).is_joined:
                counts[room_id] = unread_in(sight, through, allowance)
        shard.pause()
    return counts


def _size(news: News) -> int:
    events = sum(map(len, chain(news.timeline, news.state, news.members.values())))
    return events + sum(len(r.user_id) + len(r.event_id) + len(r.thread_id) for r in news.receipts)


def _add_room(
    shard: Shard, question: Question, want: Want, answer: Answer, allowance: Allowance
) -> bool:
    if (room := open_room(shard, want.room_id)) is None:
        return True
    sight = Sight(room, question.viewer)
    if receipts := want.unlisted:  # A departure ends them, and the state's pages need not know.
        want = replace(want, unlisted=receipts.without_receipts())
    if want.since is not None:
        question = replace(question, since=want.since)
    if want.is_outside:
        if (left_at := sight.standing.left_position) <= (question.since or 0):
            return True
        want = replace(want, moved_at=max(want.moved_at, left_at))
    if want.has_left:
        is_told = want.unlisted and not (want.is_new or want.is_unsent)
        answer.left.append((_sequel if is_told else _departure)(sight, question, want))
        return True
    if not sight.is_joined or sight.standing.position != want.moved_at:
        return False
    if news := _joined(sight, question, want, answer.position, receipts):
        answer.joined.append(news)
    if (news or want.needs_count) and question.views[want.view] != QUIET:
        answer.unread[room.room_id] = Unread(answer.position, is_tallied=True)
        with contained(shard, room.room_id):
            answer.unread[room.room_id] = unread_in(sight, answer.position, allowance)
    return True


@operation("rooms.current_position")
def current_position(shard: Shard, index: int) -> tuple[int, int]:
    """With its era."""
    return shard.position, shard.local(Eras).current


def _joined(
    sight: Sight, question: Question, want: Want, through: int, owed_receipts: Unlisted | None
) -> News | None:
    room, viewer = sight.room, question.viewer
    if question.views[want.view] == QUIET:
        devices = _devices(sight, question, want, through)
        return News(room.room_id, devices=devices) if devices else None
    if question.views[want.view] == COUNTS_ONLY:
        is_stirred = want.is_new or question.since is None or room.position > question.since
        is_stirred = is_stirred or bool(receipts_after(room, question.since or 0, 1))
        return News(room.room_id) if is_stirred else None
    held_to, was_joined = _held_before_joining(sight, question, want)
    since = None if (want.is_new and not was_joined) or want.is_unsent else question.since
    news = News(room.room_id, is_snapshot=since is None or question.full_state)
    news.unlisted = want.unlisted
    start, shown = held_to if since is None else since, set[int]()
    if since is None or room.position > since or question.full_state:
        stretch = Stretch(sight, question.views[want.view], news, start, through)
        if want.since and since is not None:
            stretch.resume_after(since)
        stretch.add_timeline()
        # One who rejoins may still hold a timeline, which this one does not continue.
        news.is_limited |= want.is_new and since is None and question.since is not None
        if news.is_limited and question.since is not None:
            stretch.add_echo(may_close_gap=since is not None)
        may_stop = question.stops and not (news.is_snapshot or want.is_new)
        if news.is_limited and may_stop and (part := stretch.oldest_part()):
            stretch, news = part
            news.unlisted = want.unlisted
            stretch.add_timeline()
        other = _other_state(sight, question, want, None if was_joined else held_to)
        if stretch.add_state(full=question.full_state or want.is_new, other=other):
            news.summary = summary_of(room)
            stretch.add_heroes(news.summary)
        shown = stretch.shown_redactions()
    elif want.unlisted:
        StateNews(sight, question.views[want.view], news, room.current).add_page()
        news.prev_batch = position_token(through)
    if owed := _with_arrears(news, _owed(sight, question, want, start)):
        end = news.stops_at[0] if news.stops_at else through
        add_missed(room, news, owed, end, shown, MAX_STAND_INS, sight)
        if news.redactions and start and not (news.timeline or news.is_limited):
            news.shown = start, start
    known_to = None if question.since is None else since or 0
    # One who gets the room whole may have had it before, and been told of typists.
    if (typing := room.shard.local(Typists).since(room.room_id, known_to)) is not None:
        news.typing = [user_id for user_id in typing if user_id not in viewer.ignored]
    wants_receipts = question.views[want.view].ephemeral.allows_type("m.receipt")
    if wants_receipts or since is not None:  # The reader's own also bring new counts.
        news.receipts, rest = receipts_for(room, viewer, since or 0, owed_receipts)
        if rest and wants_receipts:
            news.unlisted = rest.plus(news.unlisted)
    news.devices = _devices(sight, question, want, through)
    news.presence = presence_in(room.shard, room.room_id, known_to)
    has_news = news.prev_batch or news.receipts or news.devices or news.presence or news.unlisted
    return news if has_news or news.redactions or news.typing is not None else None


def _other_state(sight: Sight, question: Question, want: Want, away_at: int | None) -> Held | None:
    """None if the device has the state at its token, or nothing. It was out at `away_at`."""
    room, standing = sight.room, sight.standing
    if want.is_token_lost:
        if sum(room.head.member_counts.values()) <= state_news.MAX_LAZY_MEMBER_CHANGES:
            return Held(may_be_lost=is_lost(room, want.former))  # It gets all members anyway.
        held = held_at(room, want.former)
        version = min(held.version, version_by(room, question.since or room.position))
        if standing.left_position and version < version_by(room, standing.position):
            version = min(version, standing.left_state)
        return held._replace(version=version)
    if away_at is None:
        return None
    position = min(away_at, standing.left_position or away_at)
    return Held(version_by(room, position), is_exact=room.state_at(position) is not None)


def _with_arrears(news: News, owed: Owed | None) -> Owed | None:
    """Take over the redactions that an earlier departure had no space for."""
    if not (news.unlisted and (after := news.unlisted.redactions_after)):
        return owed
    news.unlisted = news.unlisted.without_redactions()
    return Owed(min(after, owed.after), owed.held_to) if owed else Owed(after, NOTHING)


def _owed(sight: Sight, question: Question, want: Want, start: int | None) -> Owed | None:
    if not question.views[want.view].limit:
        return None
    owed = want.owed
    if start is not None:
        owed = owed or Owed(start, start)
    elif not (owed and (want.is_unsent or want.is_token_lost)):
        owed = None if question.since is None else Owed(0, NOTHING)
    if owed and owed.held_to == NOTHING:
        return Owed(_first_here(sight, owed.after), NOTHING)
    left_at, is_back = sight.standing.left_position, want.is_new or want.is_unsent
    if owed and left_at and is_back and not _was_joined(sight, owed.after):
        # Its token went on while it heard nothing of the room. Only the last departure is known.
        is_last = left_at <= owed.after
        held_to = left_at if is_last and not want.is_token_lost else owed.held_to
        has_joined_since = sight.is_joined and sight.standing.position <= owed.held_to
        return Owed(left_at if is_last else 0, owed.held_to if has_joined_since else held_to)
    return owed


def _first_here(sight: Sight, earliest: int) -> int:
    """The position of the viewer's first member event, unless that is before `earliest`."""
    number = sight.room.state_number((MEMBER, sight.viewer.user_id))
    positions = [entry.position for entry in member_events_from(sight.room, number)]
    return max(earliest, min(positions)) if 0 < len(positions) < MAX_STEPS else earliest


def _held_before_joining(sight: Sight, question: Question, want: Want) -> tuple[int | None, bool]:
    """For one who is back: how far their device has the room, and if they were in it till then."""
    if not want.is_new or want.is_unsent or not question.since:
        return None, False
    # A token can pass a join before the reader's own shard has heard of it.
    held_to = min(question.since, want.moved_at - 1)
    if not _may_hold_events(sight, held_to):
        return None, False
    return held_to, held_to == question.since and _was_joined(sight, held_to)


def _was_joined(sight: Sight, position: int) -> bool:
    return sight.room.membership(sight.viewer.user_id, sight.room.state_at(position) or 0) == "join"


def _may_hold_events(sight: Sight, position: int) -> bool:
    """A device that has synced to here has none, if the most it has had is a first invite."""
    room, key = sight.room, (MEMBER, sight.viewer.user_id)
    if (state := room.state_at(position)) is None:
        return sight.standing.left_position > 0
    if not (number := room.state_number(key, state)):
        return False
    is_pending = room.history.membership(key, number) in PENDING
    return not is_pending or own_gists(room, key[1], number)[1] is not None


def _devices(sight: Sight, question: Question, want: Want, through: int) -> list[DeviceChange]:
    if question.since is None:
        return []
    if want.is_new:
        departed = everyone_departed(sight.room) if want.is_token_lost else []
        return departed + everyone_tracked(sight.room, has_left=False)
    return device_changes(sight.room, question.since, through)


def _departure(sight: Sight, question: Question, want: Want) -> News:
    room, standing = sight.room, sight.standing
    if question.views[want.view] == COUNTS_ONLY:
        return News(room.room_id)
    since = None
    if question.since is not None and not want.is_unsent:
        since = min(question.since, want.moved_at - 1)
    was_in = standing.left_position > (since or 0)
    is_whole = since is None
    if since is not None and was_in:
        if is_whole := not _was_joined(sight, since):
            since = since if _may_hold_events(sight, since) else None
    elif since is not None:
        since = want.moved_at - 1
    news = News(room.room_id, is_snapshot=is_whole, unlisted=want.unlisted)
    stretch = Stretch(sight, question.views[want.view], news, since, want.moved_at)
    stretch.end_at_departure(was_in)
    stretch.add_timeline()
    news.is_limited |= is_whole and since is not None
    if owed := _with_arrears(news, _owed(sight, question, want, since)):
        through = min(want.moved_at, standing.left_position)
        _add_last_missed(sight, news, owed, through, stretch.shown_redactions())
    other = held_at(room, want.former) if want.is_token_lost else None
    stretch.add_state(full=question.full_state or is_whole, other=other)
    if question.since is not None and standing.left_position > question.since:
        news.devices = everyone_tracked(room, has_left=True)
        news.presence = withdrawals_in(room.shard, room.room_id)
    return news


def _sequel(sight: Sight, question: Question, want: Want) -> News:
    """More of what the reader was owed when they left."""
    news, standing = News(want.room_id, unlisted=want.unlisted), sight.standing
    if owed := _with_arrears(news, None):
        _add_last_missed(sight, news, owed, standing.left_position, set())
    StateNews(sight, question.views[want.view], news, standing.left_state).add_page()
    return news


def _add_last_missed(sight: Sight, news: News, owed: Owed, through: int, shown: set[int]) -> None:
    """The token's position passes a room that was left, so that room has a cursor of its own."""
    add_missed(sight.room, news, owed, through, shown, MAX_AT_DEPARTURE, sight)
    if news.has_more_redactions:
        news.unlisted = Unlisted(redactions_after=news.redactions[-1].position).plus(news.unlisted)
