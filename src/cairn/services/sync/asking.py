"""Asking a shard for a device's news, so that slow work is not lost with its request.

A shard answers in parts of a few seconds. Once an answer has proved slow, each room's share of it
is kept as a draft. When the device asks the same again, a draft stands if the room's tail shows
nothing since but presence, typing and others' receipts. Only the other rooms are asked for.
"""

import asyncio
from copy import deepcopy
from dataclasses import dataclass
from operator import attrgetter
from typing import TypeVar

from msgspec.structs import replace

from cairn.cluster.client import CALL_PATIENCE_S
from cairn.cluster.front import Front
from cairn.rooms.sync.catch_up import PART_S, Answer, Question, Want, catch_up
from cairn.rooms.views.news import QUIET, News, Unread, View, Viewer
from cairn.rooms.views.updates import Presence, Receipt
from cairn.runtime.cache import Cache, deep_size
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.sync.excerpts import excerpt_of, position_of
from cairn.services.sync.hub import Hub
from cairn.services.sync.shelf import IDLE_S
from cairn.services.sync.tail import Tail

DRAFTS = MemoryClass("drafts of slow syncs", 128 * MIB, is_needed=True)
DRAFT_BYTES = 600
CATCH_UP_INTERVAL_S = 5.0
"""Well within the time for which a tail keeps what it hears."""

T = TypeVar("T", Presence, Receipt)

_Key = tuple[Viewer, int, int | None, int, bool]
"""All of a question but its rooms."""


@dataclass(slots=True)
class _Draft:
    want: Want
    view: View
    news: News | None
    unread: Unread | None
    through: int
    """Where its timeline ends."""
    position: int
    """How far it has the rest."""
    era: int
    tail: Tail
    redactions: int
    size: int = 0

    def catch_up(self, viewer: Viewer) -> bool:
        """Add what the tail has heard since. False if only the shard can bring it up to date."""
        tail = self.tail
        if tail.hole or tail.lineage.current != self.era or tail.redactions != self.redactions:
            return False
        if tail.covers_from > self.position:
            return False
        if not (heard := tail.after(self.position)).position:
            return True
        has_read = any(receipt.user_id == viewer.user_id for receipt in heard.receipts)
        if heard.lines or heard.devices or has_read:
            return False
        if self.view != QUIET:
            more = excerpt_of(tail.room_id, heard, self.view, viewer).news
            news = self.news = self.news or News(tail.room_id)
            news.typing = news.typing if more.typing is None else more.typing
            news.receipts = _newest(news.receipts + more.receipts, "user_id", "kind", "thread_id")
            news.presence = _newest(news.presence + more.presence, "user_id")
        self.position = heard.position
        return True


def _newest(updates: list[T], *subject: str) -> list[T]:
    subject_of = attrgetter(*subject)
    newest = {subject_of(update): update for update in sorted(updates, key=position_of)}
    return sorted(newest.values(), key=position_of)


@dataclass(slots=True)
class _Folder:
    drafts: dict[str, _Draft]
    used_at: float


class _Drafts:
    def __init__(self, front: Front) -> None:
        self.folders: Cache[_Key, _Folder] = Cache(DRAFTS)
        front.tasks.repeat(self._tend, CATCH_UP_INTERVAL_S)

    async def _tend(self) -> None:
        for key, folder in self.folders.items():
            if folder.used_at < monotonic_s() - CALL_PATIENCE_S - IDLE_S:
                self.folders.pop(key)
                continue
            for room_id in list(folder.drafts):
                draft = folder.drafts[room_id]
                was_at = draft.position
                if draft.catch_up(key[0]) and draft.position != was_at:
                    self._weigh(key, draft, draft.size)
                    await asyncio.sleep(0)

    def keep(self, key: _Key, views: list[View], drafts: list[_Draft]) -> None:
        if (folder := self.folders.get(key)) is None:
            self.folders.put(key, folder := _Folder({}, 0.0), deep_size(key, views))
        folder.used_at = monotonic_s()
        for draft in drafts:
            old = folder.drafts.get(draft.want.room_id)
            folder.drafts[draft.want.room_id] = draft
            self._weigh(key, draft, old.size if old else 0)

    def _weigh(self, key: _Key, draft: _Draft, before: int) -> None:
        draft.size = DRAFT_BYTES + deep_size(draft.news, draft.unread)
        self.folders.charge(key, draft.size - before)


async def ask_in_parts(hub: Hub, shard: int, question: Question) -> Answer | None:
    """The question's joined rooms must be followed. None as from `catch_up`."""
    store, began = hub.front.service(_Drafts), monotonic_s()
    key = question.viewer, shard, question.since, question.era, question.full_state
    answer, wants = None, question.wants
    if folder := store.folders.get(key):
        folder.used_at = began
        answer, wants = await _from_drafts(hub, shard, question, folder.drafts)
    while wants or answer is None:
        rest = replace(question, wants=wants, through=answer.position if answer else 0)
        tails = (hub.tails.rooms.get(want.room_id) for want in wants)
        before = {tail.room_id: (tail, tail.redactions) for tail in tails if tail}
        if (part := await hub.front.cluster.call(catch_up, shard, rest)) is None:
            return None
        if (folder or monotonic_s() - began >= PART_S) and not part.was_rolled_back:
            store.keep(key, question.views, _drafts_in(part, rest, before))
        wants = part.unanswered
        if answer is None:
            answer = part
        else:
            answer.joined += part.joined
            answer.left += part.left
            answer.failed += part.failed
            answer.unread |= part.unread
    return answer


async def _from_drafts(
    hub: Hub, shard: int, question: Question, drafts: dict[str, _Draft]
) -> tuple[Answer | None, list[Want]]:
    """An answer at the shard's present position, and the rooms that it lacks."""
    answer = await hub.front.cluster.call(catch_up, shard, replace(question, wants=[]))
    if answer is None or answer.was_rolled_back:
        return None, question.wants
    if not await hub.front.feeds.flush([shard], CALL_PATIENCE_S):
        return None, question.wants
    lacking = []
    for want in question.wants:
        draft = drafts.get(room_id := want.room_id)
        if (
            draft is None
            or (draft.want, draft.view) != (replace(want, view=0), question.views[want.view])
            or draft.tail is not hub.tails.rooms.get(room_id)
            or (draft.news and draft.news.stops_at and not question.stops)
            or draft.era != answer.era
            or draft.through > answer.position
            or not draft.catch_up(question.viewer)
        ):
            lacking.append(want)
            continue
        if draft.news is not None:
            answer.joined.append(replace(draft.news))
        if draft.unread is not None:
            answer.unread[room_id] = replace(deepcopy(draft.unread), through=answer.position)
    return answer, lacking


def _drafts_in(
    part: Answer, question: Question, before: dict[str, tuple[Tail, int]]
) -> list[_Draft]:
    """Copies, as the reader changes what it is given."""
    news = {each.room_id: replace(each) for each in part.joined}
    answered = before.keys() - part.failed - {want.room_id for want in part.unanswered}
    return [
        _Draft(
            replace(want, view=0),
            question.views[want.view],
            news.get(want.room_id),
            deepcopy(part.unread.get(want.room_id)),
            part.position,
            part.position,
            part.era,
            *before[want.room_id],
        )
        for want in question.wants
        if want.room_id in answered and not want.has_left
    ]
