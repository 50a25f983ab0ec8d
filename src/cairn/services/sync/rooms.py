"""The rooms of one device's sync: from tails where they reach, and else from each room's shard.

A token has one position for all the user's rooms in a shard, so those rooms move together. While
a shard is being asked, and however long that takes, the others go on.
"""

import asyncio
import logging
from contextlib import suppress

from msgspec.json import encode

from cairn.accounts.memberships import PENDING, Membership, as_shown, event_of
from cairn.cluster.client import CALL_PATIENCE_S
from cairn.cluster.shard.eras import ANY_ERA
from cairn.protocol.errors import MatrixError
from cairn.rooms.history.cursors import position_token
from cairn.rooms.sync.catch_up import Answer, Question, Want, count_unread
from cairn.rooms.sync.missed_redactions import NOTHING, UNKNOWN, Owed
from cairn.rooms.views.news import QUIET, News, View, Viewer
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.services.sync import arrears
from cairn.services.sync.asking import ask_in_parts
from cairn.services.sync.counting import (
    FINISHING_S,
    finish_counts,
    mark_of_preferences,
)
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.harvest import Fetched, Harvest, Scope
from cairn.services.sync.recent import has_seen_all
from cairn.services.sync.rollbacks import TagChecks
from cairn.services.sync.room_counts import RoomCounts
from cairn.services.sync.tail import Tail
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import COUNTED_BY, LOST, MAX_NAMED_ROOMS, UNBEGUN, Token

logger = logging.getLogger(__name__)

GRACE_S = 0.25
"""How long a long-poll that has other news waits for a shard."""
RESUMING_GRACE_S = 3.0
"""A device that seldom calls has no session to keep a late answer, and would never get one."""
RETRY = Backoff(0.002, 0.25)
WORTH_SHARING = 10
"""Events that a reader can have from tails, for which it pays to extend the others of a shard."""
TOO_BUSY, BUSY_RETRY_S = 429, 2.0
REREAD_S = 10.0
"""How often long-polls try a room again that could not be read, and has no news."""


def _gap(room_id: str, fetched: Fetched) -> News:
    return News(room_id, is_limited=True, prev_batch=position_token(fetched.answer.position))


def _redactions(tails: list[Tail]) -> int:
    return sum(tail.redactions for tail in tails)


class RoomReader:
    def __init__(self, watcher: Watcher, scope: Scope) -> None:
        self.token = Token()
        self.is_first = True
        self.full_state = False
        self.unsent: set[str] = set()
        """Rooms to be sent whole."""
        self.absent: dict[str, Owed] = {}
        """Rooms whose timeline the device has had, and is no longer being sent."""
        self.began: dict[int, int] = {}
        """See `Window.began`."""
        self._watcher = watcher
        self._scope = scope
        self.viewer = Viewer(watcher.reader.user_id, watcher.author)
        self._asking: dict[int, asyncio.Task[Fetched]] = {}
        self.counts = RoomCounts(watcher, scope, self.viewer)
        self._late: set[int] = set()
        """Shards that were asked for an earlier harvest, and so perhaps an earlier request."""
        self._patient_until = self._reread_at = 0.0
        self._is_strict = False
        self._tags = TagChecks(watcher)

    async def recheck_tags(self) -> None:
        """Waits only for the user's own shard. Each of the others is checked when it is asked.

        A session on a front-only node outlives a rollback of the storage nodes.
        """
        watcher = self._watcher
        if self._tags.are_outdated():
            watcher.moved.update(self._asking)
            self.stop()
            self._tags.give_latest(self.token)
            self._tags.doubt(self.token)
        if self._tags.doubted and watcher.reader.home in self._tags.doubted:
            await self._tags.check(self.token, watcher.reader.home)

    def token_for_client(self) -> str:
        self._tags.give_latest(self.token)
        if self.is_first:
            self.token.streams[UNBEGUN] = 1
        return self.token.text()

    def resume(self, token: Token | None, full_state: bool) -> None:
        """Start again from a token that is not the last one given out."""
        self.stop()
        self.token, self.full_state = token or Token(), full_state
        # A front of 0.7.0 sends the rooms, and leaves `UNBEGUN` in the token.
        has_rooms = self.token.memberships or COUNTED_BY in self.token.streams
        self.is_first = token is None or (UNBEGUN in token.streams and not has_rooms)
        if not (self.is_first or has_rooms):
            self.token.streams[LOST] = 1
        self._tags.doubt(self.token)
        self._patient_until = monotonic_s() + RESUMING_GRACE_S
        watcher, reader = self._watcher, self._watcher.reader
        watcher.changed.clear()
        watcher.moved.clear()
        watcher.moved.update(self.token.redactions, self.token.backlog)
        watcher.moved.update(map(watcher.hub.front.cluster.shard_of, self.token.unlisted))
        self.unsent.clear()
        self.counts.resume(self.token)
        for shard, rooms in reader.memberships.items():
            known = self._known_in(shard)
            for room_id, membership in rooms.items():
                is_joined = membership.membership == "join"
                tail = reader.tails.get(room_id)
                is_news = membership.position > known or room_id in self.token.owed
                if is_news or (is_joined and (full_state or not self._can_use(tail))):
                    watcher.moved.add(shard)
                elif tail and is_joined:
                    self._watch(tail)

    def _watch(self, tail: Tail) -> None:
        self._watcher.watch(tail, self.token.position_in(tail.room_id, tail.shard))

    def note_absence(self, room_id: str) -> None:
        token, shard = self.token, self._watcher.hub.front.cluster.shard_of(room_id)
        position = token.shards.get(shard, 0)
        self.absent.setdefault(room_id, Owed(token.redactions.get(shard, position), position))

    def send_whole(self, room_id: str) -> None:
        self.unsent.add(room_id)
        self._watcher.moved.add(self._watcher.hub.front.cluster.shard_of(room_id))

    def stop(self) -> None:
        for task in self._asking.values():
            task.cancel()
        self._asking.clear()
        self._late.clear()

    async def harvest(self, *, is_strict: bool) -> Harvest:
        """Take all that is ready, and move the token. A strict one waits for every shard."""
        viewer, reader = self.viewer, self._watcher.reader
        if viewer.ignored is not reader.ignored or viewer.rules is not reader.rules:
            self.viewer = Viewer(viewer.user_id, viewer.device_id, reader.ignored, reader.rules)
            self.counts.mark = mark_of_preferences(self.viewer)
        if self.counts.counted_by != self.counts.mark:
            self.counts.recount_all()
            self._watcher.moved.update(self._asking)
            self.stop()
        if due := self.counts.unfinished.take_due():
            self.counts.recount(due)
        if self.token.owed and (is_strict or monotonic_s() >= self._reread_at):
            self._reread_at = monotonic_s() + REREAD_S
            shard_of = self._watcher.hub.front.cluster.shard_of
            self._watcher.moved.update(map(shard_of, self.token.owed))
        if is_strict:
            self._doubt_unleased()
        self._is_strict, self._late = is_strict, set(self._asking)
        self._drop_outdated()
        plan = self._plan()
        if not is_strict and (gapped := self._shards_with_closable_gaps(plan)):
            # A message that the device has just sent would make the timeline grow. See `echoes`.
            await self._watcher.hub.front.feeds.flush(gapped, GRACE_S)
            plan = self._plan()
        while self._asking:
            await self._wait_for_shards(is_strict)
            asks_again = self._drop_outdated()
            plan = self._plan()
            # A tail may have been lost meanwhile, with news that a strict sync must show.
            if not (is_strict or asks_again) or all(t.done() for t in self._asking.values()):
                break
        return self._take(plan)

    def _shards_with_closable_gaps(self, plan: list[tuple[Tail, Excerpt]]) -> set[int]:
        limited = [tail for tail, excerpt in plan if excerpt.news.is_limited]
        return {tail.shard for tail in limited if self._scope.view_of(tail.room_id).may_grow}

    def _drop_outdated(self) -> bool:
        """Late answers that may have the text of an event which has been redacted since.

        The new ones get longer, or a slow shard's rooms could be put off for ever.
        """
        done = [shard for shard in self._late if self._asking[shard].done()]
        self._late.difference_update(done)
        outdated = [shard for shard in done if self._is_outdated(shard)]
        for shard in outdated:
            del self._asking[shard]
            self._watcher.moved.add(shard)
            self._patient_until = monotonic_s() + RESUMING_GRACE_S
        return bool(outdated)

    def _is_outdated(self, shard: int) -> bool:
        fetched, hub = self._asking[shard].result(), self._watcher.hub
        if not fetched.answer.joined or fetched.answer.left:
            return bool(fetched.answer.left)  # No tail follows a room that was left.
        is_heard = hub.front.feeds.is_leased(shard) and shard not in hub.tails.mending
        return not is_heard or fetched.redactions != _redactions(fetched.tails)

    def _can_use(self, tail: Tail | None) -> bool:
        """A token from an era that the tail does not know must first be judged by the shard."""
        token = self.token
        if tail is None or tail.room_id in token.owed or tail.shard in self._tags.doubted:
            return False
        if (era := token.eras.get(tail.shard, 0)) == tail.lineage.current:
            return True
        return tail.lineage.has(era, token.shards.get(tail.shard, 0))

    def _known_in(self, shard: int) -> int:
        return self.token.behind.get(shard, self.token.memberships)

    def _doubt_unleased(self) -> None:
        watcher = self._watcher
        is_leased = watcher.hub.front.feeds.is_leased
        watcher.moved.update(shard for shard in self.token.shards if not is_leased(shard))
        # An answer to an earlier request may be older than a write that this one must show.
        watcher.moved.update(self._asking, watcher.hub.tails.mending & self.token.shards.keys())
        self.stop()

    def _plan(self) -> list[tuple[Tail, Excerpt]]:
        watcher, asking = self._watcher, self._asking
        if asking:
            self._take_counts()
        if watcher.moved:
            for shard in watcher.moved - asking.keys():
                self._ask(shard)
        plan, mending = [], watcher.hub.tails.mending
        for tail in watcher.changed:
            if tail.shard in asking:
                continue
            if tail.shard in mending:
                if self._is_strict:
                    self._ask(tail.shard)
            elif excerpt := self._excerpt(tail, is_counted=True):
                plan.append((tail, excerpt))
            else:
                self._ask(tail.shard)
        return [step for step in plan if step[0].shard not in asking] if asking else plan

    def _take_counts(self) -> None:
        """From the shards whose news turned out to be in the tails."""
        for shard, task in list(self._asking.items()):
            if task.done() and (fetched := task.result()).is_in_tails:
                del self._asking[shard]
                self.counts.add(fetched.answer.unread)
                for tail in fetched.tails:
                    if self._watcher.reader.tails.get(tail.room_id) is tail:
                        self._watch(tail)

    def _excerpt(self, tail: Tail, is_counted: bool) -> Excerpt | None:
        if not self._can_use(tail):
            return None
        view = self._scope.view_of(tail.room_id)
        since = self.token.position_in(tail.room_id, tail.shard)
        if (held := self.token.held.get(tail.room_id)) and tail.position < held[1]:
            return None  # The shard's answer came ahead of its push.
        try:
            excerpt = tail.excerpt(since, view, self.viewer)
            if excerpt and is_counted and view is not QUIET:
                return excerpt if self.counts.catch_up(tail, view, self.viewer, excerpt) else None
            return excerpt
        except Exception:
            logger.exception("The latest events of %s could not be read", tail.room_id)
            return None

    async def _wait_for_shards(self, is_strict: bool) -> None:
        patience_s = CALL_PATIENCE_S if is_strict else self._patient_until - monotonic_s()
        if patience_s > 0:
            _, unanswered = await asyncio.wait(self._asking.values(), timeout=patience_s)
            if unanswered and is_strict:
                raise Unavailable("A shard has no owner")

    def _take(self, plan: list[tuple[Tail, Excerpt]]) -> Harvest:
        watcher, positions, harvest = self._watcher, self.token.shards, Harvest()
        eras = self.token.eras
        watcher.take_news()
        for tail, excerpt in plan:
            harvest.joined.append(excerpt)
            watcher.changed.remove(tail)
            self.token.held.pop(tail.room_id, None)
            tail.waiting.add(watcher)
            if tail.position > positions.get(tail.shard, 0):
                positions[tail.shard] = tail.position
                eras[tail.shard] = tail.lineage.current
        if self._asking or self.token.behind or watcher.reader.position > self.token.memberships:
            self._take_answers(harvest)
        self.counts.note_in(self.token)
        self.is_first = False
        self.token.streams.pop(UNBEGUN, None)
        self._patient_until = min(self._patient_until, monotonic_s() + GRACE_S)
        return harvest

    def _take_answers(self, harvest: Harvest) -> None:
        watcher, token = self._watcher, self.token
        known = {shard: self._known_in(shard) for shard in {*self._asking, *watcher.moved}}
        answered = {shard: task.result() for shard, task in self._asking.items() if task.done()}
        watcher.changed -= {tail for tail in watcher.changed if tail.shard in answered}
        for shard, fetched in answered.items():
            del self._asking[shard]
            known[shard] = max(known[shard], fetched.memberships)
            if shard not in watcher.moved:
                self._note_sent(fetched.whole & self.unsent)
            self._advance(shard, fetched)
            if fetched.answer.was_rolled_back:
                harvest.rolled_back += (shard,)
            harvest.joined += [Excerpt(_gap(room_id, fetched)) for room_id in fetched.gaps]
            harvest.joined += map(Excerpt, fetched.answer.joined)
            if recounted := self.counts.miscounted & {tail.room_id for tail in fetched.tails}:
                self.counts.miscounted -= recounted
                harvest.recounted |= recounted
                recounted -= {news.room_id for news in fetched.answer.joined}
                harvest.joined += [Excerpt(News(room_id)) for room_id in recounted]
            harvest.left += fetched.answer.left
            self.counts.add(fetched.answer.unread)
            for news in fetched.answer.left:
                self.counts.unread.pop(news.room_id, None)
                if (held := fetched.outside.get(news.room_id)) and not held.room_position:
                    # No room holds it. With it at the end, a client is left with the right
                    # membership in whichever order it reads the two sections.
                    news.timeline = [*news.timeline, encode(event_of(held))]
                    if held.membership not in PENDING:
                        del fetched.outside[news.room_id]
            harvest.outside |= fetched.outside
            for tail in fetched.tails:
                if tail.room_id in watcher.reader.tails:
                    harvest.asked.append(tail.room_id)
                    watcher.watch(tail, fetched.answer.position)
        token.memberships = max(token.memberships, watcher.reader.position)
        token.behind = {shard: at for shard, at in known.items() if at < token.memberships}
        for shard in token.behind.keys() - watcher.moved - self._asking.keys():
            del token.behind[shard]
        if not token.behind:
            token.streams.pop(LOST, None)
        if token.former or token.imported:
            arrears.forget_former(token, watcher.hub.front.cluster.shard_of)
        if watcher.moved - self._asking.keys():
            watcher.wake()

    def _note_sent(self, whole: set[str]) -> None:
        self.unsent -= whole
        for room_id in whole & self.absent.keys():
            if self._scope.view_of(room_id).limit:
                del self.absent[room_id]

    def _advance(self, shard: int, fetched: Fetched) -> None:
        token, answer, watcher = self.token, fetched.answer, self._watcher
        shard_of, memberships = watcher.hub.front.cluster.shard_of, watcher.reader.memberships
        if arrears.note_answer(token, shard, fetched, memberships.get(shard, {}), shard_of):
            watcher.moved.add(shard)
        for idle in token.backlog.keys() - self._asking.keys():
            if arrears.take_from_backlog(token, idle, memberships.get(idle, {})):
                watcher.moved.add(idle)
        if answer.was_rolled_back:
            token.shards[shard], token.eras[shard] = answer.position, answer.era
        elif answer.position > token.shards.get(shard, 0):
            token.shards[shard] = answer.position
        token.note_era(shard, answer.era)
        token.held = {
            room_id: at for room_id, at in token.held.items() if shard_of(room_id) != shard
        }
        token.redactions.pop(shard, None)
        if told_to := answer.end_redactions_alike():
            token.redactions[shard] = told_to
            watcher.moved.add(shard)

    def _ask(self, shard: int) -> None:
        self._watcher.moved.discard(shard)
        since = None if self.is_first else self.token.shards.get(shard, 0)
        era = self.token.eras.get(shard, 0)
        question = Question(self.viewer, [], [], since, self.full_state, era)
        if not self._is_strict:
            shards = max(1, len(self._watcher.reader.memberships))
            question.stops = max(1, MAX_NAMED_ROOMS // shards)
        work = self._fetch(shard, question, self._known_in(shard))
        task = self._asking[shard] = self._watcher.hub.front.tasks.spawn(work)
        task.add_done_callback(self._answered)
        self._patient_until = max(self._patient_until, monotonic_s() + GRACE_S)

    def _answered(self, task: asyncio.Task[Fetched]) -> None:
        if not task.cancelled():
            self._watcher.wake()

    async def _fetch(self, shard: int, question: Question, known: int) -> Fetched:
        hub, reader = self._watcher.hub, self._watcher.reader
        rest_s, finish_by = RETRY.first_s, monotonic_s() + FINISHING_S
        while True:
            rooms = reader.memberships.get(shard, {})
            if any(map(self._may_be_revealed, rooms.values())) and not reader.is_ready():
                with suppress(Unavailable):
                    await hub.prepare(reader)
                await asyncio.sleep(0 if reader.is_ready() else rest_s)
                continue
            joined = [room_id for room_id, held in rooms.items() if held.membership == "join"]
            fetched = Fetched(Answer(0), {}, [], self.unsent & rooms.keys(), reader.position)
            self._fill(shard, question, fetched, rooms, known)
            if not (joined or question.wants):
                # The token may yet be used to page through a room that the user has left.
                fetched.answer.position = max((m.room_position for m in rooms.values()), default=0)
                fetched.answer.era = ANY_ERA
                return fetched
            try:
                if shard in self._tags.doubted:
                    await self._tags.check(self.token, shard)
                    question.era = self.token.eras.get(shard, 0)
                    continue
                fetched.tails = await hub.follow_rooms(reader, joined)
                fetched.redactions = _redactions(fetched.tails)
                if await self._is_in_tails(shard, question, fetched):
                    return fetched
                if answer := await ask_in_parts(hub, shard, question):
                    fetched.answer = answer
                    if self._is_strict:
                        cluster, viewer = hub.front.cluster, question.viewer
                        await finish_counts(cluster, shard, viewer, answer.unread, finish_by)
                    await self._offer_pages(question, fetched)
                    return fetched
            except Unavailable:
                pass
            except MatrixError as refusal:
                if refusal.status != TOO_BUSY:
                    raise
                rest_s = BUSY_RETRY_S
            await asyncio.sleep(rest_s)
            rest_s = RETRY.after(rest_s)

    async def _is_in_tails(self, shard: int, question: Question, fetched: Fetched) -> bool:
        """Whether the tails have all the news, or can be given it for less than an answer costs."""
        hub, since, tails = self._watcher.hub, question.since, fetched.tails
        if self._is_strict or since is None or question.full_state or fetched.outside:
            return False
        if any(w.is_new or w.is_unsent or w.has_left or w.since for w in question.wants):
            return False
        if shard in self.token.redactions or shard in self.token.backlog or fetched.continued:
            return False
        if any(tail.room_id in self.counts.miscounted for tail in tails):
            return False
        if shard in hub.tails.mending or not all(map(self._can_use, tails)):
            return False
        if any(tail.covers_from > since for tail in tails):
            held = (tail for tail in tails if tail.covers_from <= since)
            if sum(len(c.lines) for tail in held for c in tail.chunks_after(since)) < WORTH_SHARING:
                return False
            await hub.tails.extend(tails, question.era, since)
        view_of, viewer = self._scope.view_of, question.viewer
        if not all(self._excerpt(tail, is_counted=False) for tail in tails):
            return False
        uncounted = [
            tail.room_id
            for tail in tails
            if (tail.chunks_after(since) or tail in self._watcher.changed)
            and view_of(tail.room_id) is not QUIET
            and tail.room_id not in self.counts.unread
        ]
        if uncounted:
            fetched.answer.unread = await hub.front.cluster.call(
                count_unread, shard, viewer, uncounted
            )
        fetched.is_in_tails = len(fetched.answer.unread) == len(uncounted)
        return fetched.is_in_tails

    async def _offer_pages(self, question: Question, fetched: Fetched) -> None:
        """Name a gap by positions, which lets this front fill it, if it has all that is in it."""
        reader, since = self._watcher.reader, question.since
        if since is None or fetched.answer.was_rolled_back:
            return
        limited = [news for news in fetched.answer.joined if news.is_limited and not news.cut]
        for news in limited:
            if (tail := reader.tails.get(news.room_id)) and news.shown and not news.is_snapshot:
                if has_seen_all(reader, tail, since) and tail.position < news.shown[1]:
                    await self._watcher.hub.front.feeds.flush([tail.shard])
                if has_seen_all(reader, tail, since) and tail.position >= news.shown[1]:
                    news.prev_batch = position_token(news.shown[0] - 1, news.shown[1])

    def _fill(
        self,
        shard: int,
        question: Question,
        fetched: Fetched,
        rooms: dict[str, Membership],
        known: int,
    ) -> None:
        """Put each room that has anything to tell in the question, or else in `outside`."""
        views: dict[View, int] = {}
        # Counting is the dear part, so a quiet room waits until something happens in it.
        stirred = {tail.room_id for tail in self._watcher.changed} | self.counts.miscounted
        question.wants, is_first = [], question.since is None
        for room_id, row in rooms.items():
            held = as_shown(self.viewer.user_id, row, self._watcher.reader.ignored)
            view = self._scope.view_of(room_id)
            is_joined, is_unsent = held.membership == "join", room_id in fetched.whole
            is_news = held.position > known or room_id in self.token.owed
            if is_first and not is_unsent and (view is QUIET or not self._shows_at_first(held)):
                continue
            rest = self.token.unlisted.get(room_id)
            goes_on = rest and not (is_news or is_unsent) and arrears.can_go_on(held)
            if is_joined or goes_on or ((is_news or is_unsent) and not held.shown):
                index = views.setdefault(view, len(views))
                want = Want(room_id, held.room_position, not is_joined, is_news, is_unsent, index)
                is_uncounted = (
                    room_id not in self.counts.unread or room_id in self.counts.unfinished.room_ids
                )
                want.needs_count = room_id in stirred and is_uncounted
                if rest:
                    fetched.continued.add(room_id)
                    want.unlisted = None if is_unsent or view is QUIET else rest
                if not (goes_on and not is_joined and view is QUIET):
                    question.wants.append(want)
                continue
            if is_news and not is_first:
                # The row may have replaced a departure, with messages before it.
                index = views.setdefault(view, len(views))
                end = 0 if self._is_ignored(held) else held.room_position
                question.wants.append(Want(room_id, end, True, True, is_unsent, index, False, True))
            if (is_news or is_unsent) and view is not QUIET and not self._is_ignored(held):
                fetched.outside[room_id] = held
        question.views = list(views)
        has_arrears = self.token.held or self.token.redactions or self.unsent
        if question.since is not None and has_arrears:
            self._add_arrears(question.wants, question.since)
        for want in () if is_first else question.wants:
            if (not known and LOST in self.token.streams) or want.room_id in self.token.owed:
                want.owed, want.former = Owed(0, UNKNOWN), arrears.former_in(self.token, shard)

    def _add_arrears(self, wants: list[Want], since: int) -> None:
        token, shard_of = self.token, self._watcher.hub.front.cluster.shard_of
        for want in wants:
            if want.room_id in token.held:
                want.since = token.position_in(want.room_id, shard_of(want.room_id))
            if want.is_unsent:
                began = self.began.get(shard_of(want.room_id), 0)
                want.owed = self.absent.get(want.room_id) or Owed(began, NOTHING)
            elif after := token.redactions.get(shard_of(want.room_id)):
                want.owed = Owed(after, since)

    def _is_ignored(self, held: Membership) -> bool:
        return held.membership == "invite" and self._watcher.reader.hides_invite(held)

    def _may_be_revealed(self, held: Membership) -> bool:
        """The row of an invite can come ahead of the list that no longer ignores its sender."""
        return held.is_revised and self._is_ignored(held)

    def _shows_at_first(self, held: Membership) -> bool:
        if held.membership in ("join", *PENDING):
            return True
        was_removed = held.sender != self.viewer.user_id
        return not held.is_forgotten and (self._scope.include_leave or was_removed)
