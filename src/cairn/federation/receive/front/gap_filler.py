"""Running the shards' errands: fetching what the events in their inboxes lack.

Walking back to events that we know is preferred, however long the gap, because then we work out
the state ourselves. A peer's word for the state is taken only where the walk cannot go on, and
never because this server was slow, short of a loan or cut off. An errand is one step of a walk.
The shard sees what is still missing, and sends the next.
"""

import asyncio
import logging
from collections.abc import Awaitable, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import Raw

from cairn.cluster.duties import Duties
from cairn.cluster.front import Front, standing
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.forgotten_senders import recover_targets
from cairn.federation.fetch.front.long_walk import Trail, all_give, walk
from cairn.federation.fetch.front.rechecking import ask_about_old_edges, recheck
from cairn.federation.fetch.front.source import KEY_PATIENCE_S, Source
from cairn.federation.fetch.front.successions import ask_about_extremities
from cairn.federation.fetch.front.true_copies import with_true_copies, with_whole_settings
from cairn.federation.fetch.front.vouching import all_vouch
from cairn.federation.fetch.shard.fetch_plans import ERRAND, Answer, Blocked, Bypass, Errand
from cairn.federation.fetch.shard.fetch_requests import attend
from cairn.federation.fetch.shard.gaps import Stashed, Step, Survey, cross, stash
from cairn.federation.fetch.shard.long_gaps import Page, take_page
from cairn.federation.fetch.shard.merges import better_sources
from cairn.federation.fetch.shard.successions import Crossed, note_answered, note_unanswered
from cairn.federation.judge.shard.judging import is_passing
from cairn.federation.receive.front.receiver import Receiver
from cairn.federation.receive.shard.receiving import (
    settle_unverified,
    unverified_events,
    version_of,
)
from cairn.federation.receive.shard.removals import take_removal
from cairn.federation.verify.front.left_out import retry_left_out
from cairn.federation.verify.front.reserving import NoSpace
from cairn.federation.verify.front.verifier import Verifier
from cairn.federation.verify.shard.left_out_store import settle_left_out
from cairn.net.rpc.connection import Connection, pack
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.parsing import UnverifiedEvent
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion
from cairn.rooms.inbox.inbox import NO_ORIGIN
from cairn.rooms.model import StateVersion
from cairn.rooms.write.arrival import WHOLE
from cairn.runtime import clock
from cairn.runtime.cache import Cache
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass

logger = logging.getLogger(__name__)

MAX_ERRANDS_AT_ONCE = 768
LONGEST_STRIDE = 1000
STOCK_STRIDE = 20
"""Synapse gives no more missing events than this, but five times as much history."""
MAX_STARTS = 20
QUICK_FAILURE_S = 5.0
AWAY_PATIENCE_S = 60.0
"""How long an origin may fail, while others answer, before their word for the state is taken."""
KEY_GRACE_S = 2.5
"""How long to wait for a server's keys before taking a state that lacks its events."""
HEAD_START_S = 2.0
"""That one server has over the next, where one that hangs must not hold up the room."""
FAILED_FROM_LEVEL = 8
TRAILS = MemoryClass("walks that wait for space", 4 * MIB)

States = dict[str, StateVersion]
_decode_errand = msgspec.msgpack.Decoder(Errand).decode


@standing
class GapFiller:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._running = 0
        self.trails: Cache[tuple[str, str, str], Trail] = Cache(TRAILS)
        """By room, hole and server. A walk whose trail is lost starts again from its hole."""
        front.cluster.dialer.handlers[ERRAND] = self._on_errand
        front.service(Duties).add(self._attend)

    async def _attend(self, index: int) -> None:
        while True:
            for escort in await self._front.cluster.call(attend, index):
                self._front.tasks.spawn(self._front.service(Receiver).finish(index, escort))

    def _on_errand(self, connection: Connection, number: int, body: Raw) -> None:
        if self._running >= MAX_ERRANDS_AT_ONCE:
            raise Unavailable("This front has too many errands")
        errand = _decode_errand(body)

        def answer(run: asyncio.Task[Answer]) -> None:
            self._running -= 1
            has_ended = not run.cancelled() and run.exception() is None
            connection.reply(number, pack(run.result() if has_ended else Answer.UNHEARD))

        self._running += 1
        self._front.tasks.spawn(_Run(self._front, errand).run()).add_done_callback(answer)


class _Run:
    def __init__(self, front: Front, errand: Errand) -> None:
        self._front = front
        self._call = front.cluster.call
        self._errand = errand
        self._room_id = errand.room_id
        self._began_s = clock.monotonic_s()
        self._wanted = {
            parent: blocked.event_id
            for blocked in errand.blocked
            for parent in blocked.missing.parents
        }
        """Each missing parent, with a child."""
        self._lacking: set[Source] = set()
        """Those that have answered, and did not give what is wanted."""
        self._denying: set[Source] = set()
        """Those that have said no to an event or a state."""
        self._faulted: set[Source | None] = set()
        """Those that may yet help, as a fault was in the way. None stands for this server."""

    async def run(self) -> Answer:
        errand = self._errand
        try:
            if errand.survey and errand.blocked:
                return await self._unblock(errand.survey)
            if errand.survey and errand.question:
                sources = self._sources(errand.question.servers)
                has_helped = await all_vouch(self._front, sources, self._room_id, errand.question)
            elif errand.survey and errand.walked_to:
                has_helped = await all_give(self._sources(errand.others), errand.walked_to)
            elif errand.survey and (errand.doubted or errand.unanswered):
                has_helped = all([await self._revise_merges(), await self._ask_again()])
            elif errand.survey:
                has_helped = await self._bypass(errand.survey)
            elif errand.origin == NO_ORIGIN:
                has_helped = await self._verify_left_out()
            else:
                has_helped = await self._verify_held()
            return Answer.HELPED if has_helped else Answer.REFUSED
        except Unavailable:
            return Answer.INTERRUPTED
        except MatrixError as error:
            logger.info(
                "Events from %s in %s must wait: %s", errand.origin, errand.room_id, error.message
            )
            return Answer.WAITING if self._lacking else Answer.UNHEARD

    async def _verify_left_out(self) -> bool:
        version = await self._call(version_of, self._room_id)
        if version is None:  # A join has failed, and all that it left out is forgotten.
            return await self._call(settle_left_out, self._room_id, [], [])
        has_gained = await retry_left_out(self._front, self._room_id, ROOM_VERSIONS[version[0]])
        await recheck(self._front, self._room_id, has_gained)
        return await ask_about_old_edges(self._front, self._room_id) or has_gained

    async def _verify_held(self) -> bool:
        origin, after, has_all_keys = self._errand.origin, "", True
        verifier = Verifier(self._front, patience_s=KEY_PATIENCE_S)
        while held := await self._call(unverified_events, self._room_id, origin, after):
            outcomes: dict[str, Event | None] = dict.fromkeys(held)
            # With no version, they were kept for a join that failed.
            if version := await self._call(version_of, self._room_id):
                if not version[1]:
                    return False
                outcomes = await self._verify_page(held, ROOM_VERSIONS[version[0]], verifier)
            await recover_targets(self._front, [*filter(None, outcomes.values())])
            await self._call(settle_unverified, self._room_id, origin, outcomes)
            has_all_keys &= len(outcomes) == len(held)
            after = max(held)
        return has_all_keys

    async def _verify_page(
        self, held: dict[str, bytes], version: RoomVersion, verifier: Verifier
    ) -> dict[str, Event | None]:
        """Leaves out those that must wait."""
        outcomes: dict[str, Event | None] = {}
        examined = await verifier.examine(held.values(), self._room_id, version)
        for event_id, event in zip(held, examined, strict=True):
            if not isinstance(event, UnverifiedEvent):
                outcomes[event_id] = event
            elif verifier.is_hopeless(event):
                outcomes[event_id] = None
        return outcomes

    async def _bypass(self, survey: Survey) -> bool:
        """An origin that hangs delays the others only by its head start."""
        by_origin: dict[str, list[Bypass]] = {}
        for bypass in self._errand.bypasses:
            by_origin.setdefault(bypass.origin, []).append(bypass)

        async def ask(origin: str) -> bool:
            source = Source(self._front, origin, self._room_id, survey)
            for bypass in by_origin[origin]:
                if await self._get_across(bypass.blocked, [source], is_bypass=True):
                    return True
            return False

        for origin in by_origin:
            asking = self._front.tasks.spawn(ask(origin))
            await asyncio.wait([asking], timeout=HEAD_START_S)
            if (
                asking.done()
                and not asking.cancelled()
                and not asking.exception()
                and asking.result()
            ):
                return True
        return False

    async def _unblock(self, survey: Survey) -> Answer:
        errand = self._errand
        origin, *others = [
            Source(self._front, server, self._room_id, survey)
            for server in (errand.origin, *errand.others)
        ]
        failure = None
        for source in (origin, *others):
            try:
                # Once the origin has said no, one that hangs must not put off the crossing.
                patience_s = None if source is origin or failure else HEAD_START_S
                if await self._step_back(source, patience_s):
                    return Answer.HELPED
            except RemoteError as error:
                self._note_fault(source, error)
                failure = error if source is origin else failure
            except TimeoutError:
                continue
            if source.is_missing_keys:  # The others would give the same events.
                break
        # An origin that is merely away may yet close the gap, which is better than crossing it.
        patience_s = AWAY_PATIENCE_S if failure else 0.0
        due = [b for b in errand.blocked if b.may_cross and b.heard_s >= patience_s]
        sources = others if failure else [origin, *others]
        outcomes = [await self._get_across(blocked, sources) for blocked in due]
        if any(outcomes):
            return Answer.HELPED
        if failure:
            raise failure
        if None in outcomes:
            return Answer.WAITING
        is_denied = (
            origin in self._denying
            and self._faulted.isdisjoint((origin, None))
            and not origin.may_yet_find_keys
            and all(each.missing.parents or each in due for each in errand.blocked)
        )
        can_tell = self._front.cluster.view.level >= FAILED_FROM_LEVEL
        return Answer.FAILED if can_tell and not is_denied else Answer.REFUSED

    def _note_fault(self, source: Source, error: MatrixError) -> None:
        if isinstance(error, RemoteError) and not isinstance(error, NoSpace):
            self._faulted.add(source)
        elif is_passing(error):
            self._faulted.add(None)

    async def _step_back(self, source: Source, patience_s: float | None = None) -> bool:
        """Whether it gave some of what is wanted. It is not asked again once it has said no."""
        if self._errand.survey is None or not self._wanted or source in self._lacking:
            return False
        step, origin = self._errand.step, self._errand.origin
        events, step = await self._page(source, self._wanted, step, patience_s)
        if events:
            stashed = await self._call(stash, self._room_id, origin, events, [*self._wanted], step)
            if stashed is Stashed.TAKEN:
                return True
            if stashed is Stashed.AWAITS_LOAN:
                raise Unavailable("The inbox is waiting for a loan of space")
            given = [event.event_id for event in events if event.event_id in self._wanted]
            if stashed is Stashed.FULL and await self._walk_unstored(source, given, step):
                return True
        self._lacking.add(source)
        return False

    async def _walk_unstored(self, source: Source, hole_ids: list[str], step: Step) -> bool:
        """Whether a hole was filled. False only if the source withholds something."""

        async def fetch(wanted: dict[str, str]) -> list[Event]:
            nonlocal step
            try:
                events, step = await self._page(source, wanted, step)
            except RemoteError as error:
                if hole_id in wanted:
                    raise
                self._note_fault(source, error)
                return []  # Its child goes to the inbox, and the failure counts for that hole.
            return events

        ends, trails = set(), self._front.service(GapFiller).trails
        for hole_id in dict.fromkeys(hole_ids):
            take = partial(self._take_page, hole_id)
            trail = trails.pop(key := (self._room_id, hole_id, source.server)) or []
            ends.add(end := await walk(hole_id, self._wanted[hole_id], fetch, take, trail))
            if end is Page.MUST_WAIT:
                trails[key] = trail
        if Page.TAKEN not in ends and ends & {Page.MUST_WAIT, Page.UNWANTED}:
            raise Unavailable("The inbox has no space until older events leave it")
        if source not in self._denying:  # It gave all that was asked for, and we had no space.
            self._faulted.add(None)
        return Page.TAKEN in ends

    async def _take_page(
        self, hole_id: str, wanted: str, events: list[Event], is_oldest: bool
    ) -> tuple[Page, dict[str, str]]:
        room_id, origin = self._room_id, self._errand.origin
        return await self._call(take_page, room_id, origin, hole_id, wanted, events, is_oldest)

    async def _page(
        self, source: Source, wanted: dict[str, str], step: Step, patience_s: float | None = None
    ) -> tuple[list[Event], Step]:
        """Some of what is wanted with its ancestors, or else nothing, and how to ask next."""
        async with asyncio.timeout(patience_s):
            events = await self._ancestors_from(source, wanted, step)
        if wanted.keys().isdisjoint(event.event_id for event in events):
            self._denying.add(source)
        is_stock = step.is_stock or len(events) == STOCK_STRIDE < step.stride
        survey, step = self._errand.survey, Step(min(step.stride * 4, LONGEST_STRIDE), is_stock)
        events = [event for event in events if survey and event.depth >= survey.min_depth]
        if survey is None or not any(event.event_id in wanted for event in events):
            return [], step
        events = await with_true_copies(self._front, source, survey, events)
        child = next(wanted[event.event_id] for event in events if event.event_id in wanted)
        events = await with_whole_settings(source, survey, events, child)
        await recover_targets(self._front, events)
        return events, step

    async def _ancestors_from(
        self, source: Source, wanted: dict[str, str], step: Step
    ) -> list[Event]:
        starts = dict(list(wanted.items())[:MAX_STARTS])
        events = []
        if step.is_stock:
            events = await self._or_nothing(source.history(list(starts), step.stride))
        if starts.keys().isdisjoint(event.event_id for event in events):
            children = list(dict.fromkeys(starts.values()))
            events = await self._or_nothing(source.missing_events(children, step.stride))
        if starts.keys().isdisjoint(event.event_id for event in events):
            events = await source.events(list(starts))
        return events

    async def _or_nothing(self, listing: Awaitable[list[Event]]) -> list[Event]:
        """A server that cannot make one list, however that shows, is asked in the next way.

        One that is down fails at `/event` too, and so is waited for. One that hangs is at first
        not given the chance to hang again, since other servers are asked only afterwards.
        """
        started = clock.monotonic_s()
        try:
            return await listing
        except RemoteError:
            is_overdue = any(b.stuck_s >= AWAY_PATIENCE_S for b in self._errand.blocked)
            if clock.monotonic_s() - started > QUICK_FAILURE_S and not is_overdue:
                raise
            return []

    async def _get_across(
        self, blocked: Blocked, sources: Sequence[Source], is_bypass: bool = False
    ) -> bool | None:
        """None if it waits only for keys."""
        refusals = 0
        for source in sources:
            try:
                # One that failed or was slow a moment ago may have the parents after all.
                if await self._step_back(source):
                    return True
                if self._awaits_keys(blocked, source):
                    return None
                if (states := await _parent_states(source, blocked)) is None:
                    refusals += 1
                    self._denying.add(source)
                    if not is_bypass:  # A message needs them to be shown without a state.
                        await source.store_auth_chain(blocked.event_id, blocked.missing.auth_events)
                    continue
                await source.store_auth_chain(blocked.event_id, blocked.missing.auth_events)
                if self._awaits_keys(blocked, source):
                    return None
                if await self._cross_with_care(blocked, source, states, is_bypass):
                    return True
                self._denying.add(source)  # What it gave was not enough to judge the event.
                if source.is_missing_keys:
                    break
            except MatrixError as error:
                self._note_fault(source, error)
                logger.info("The gap before %s stays open: %s", blocked.event_id, error.message)
        is_refused = bool(sources) and refusals == len(sources)
        return is_refused and await self._call(take_removal, self._room_id, blocked.event_id)

    async def _cross_with_care(
        self, blocked: Blocked, source: Source, states: States, is_bypass: bool
    ) -> bool:
        """At a merge, first seek what would let a state be taken as it is. See `merges`."""
        event_id, before_parents, servers = blocked.event_id, States(), None
        if WHOLE in states:
            servers = await self._call(
                better_sources, self._room_id, event_id, source.server, states[WHOLE]
            )
        for better in self._sources(servers or []):
            with suppress(MatrixError, TimeoutError):
                async with asyncio.timeout(HEAD_START_S):
                    theirs = await _parent_states(better, blocked)
                if theirs is not None and await self._cross(event_id, better, theirs, is_bypass):
                    return True
        # A server that has compacted a parent may still know the state there.
        for parent in blocked.missing.parents if servers is not None else ():
            with suppress(RemoteError):
                if (state := await source.state_before(parent)) is not None:
                    before_parents[parent] = state
        return await self._cross(event_id, source, states, is_bypass, before_parents)

    async def _revise_merges(self) -> bool:
        """Whether some server gave the state at each."""
        doubted = dict.fromkeys(self._errand.doubted)
        for source in self._sources(self._errand.others):
            with suppress(RemoteError):
                for event_id in list(doubted):
                    if (state := await source.state_before(event_id)) is not None:
                        await self._cross(event_id, source, {WHOLE: state}, False)
                        del doubted[event_id]
        return not doubted

    async def _ask_again(self) -> bool:
        """Whether every question about our extremities has had its answer."""
        if (crossed := self._errand.unanswered) is None:
            return True
        if is_settled := await self._ask(crossed.event_id, self._sources([crossed.source])[0], []):
            await self._call(note_answered, self._room_id, crossed)
        return is_settled

    async def _ask(self, event_id: str, source: Source, states: list[StateVersion]) -> bool:
        return await ask_about_extremities(
            self._front, self._room_id, event_id, source, states, self._sources
        )

    def _sources(self, servers: list[str]) -> list[Source]:
        survey = self._errand.survey
        return [Source(self._front, each, self._room_id, survey) for each in servers if survey]

    async def _cross(
        self,
        event_id: str,
        source: Source,
        states: States,
        is_bypass: bool,
        before_parents: States | None = None,
    ) -> bool:
        await source.keep_left_out()
        is_settled = await self._ask(event_id, source, list(states.values()))
        crossing = event_id, states, source.lacking, is_bypass, source.server, before_parents
        has_crossed = await self._call(cross, self._room_id, *crossing)
        if has_crossed and not is_settled:
            await self._call(note_unanswered, self._room_id, Crossed(event_id, source.server))
        return has_crossed

    def _awaits_keys(self, blocked: Blocked, source: Source) -> bool:
        waited_s = blocked.heard_s + clock.monotonic_s() - self._began_s
        return bool(blocked.missing.parents) and source.is_missing_keys and waited_s < KEY_GRACE_S


async def _parent_states(source: Source, blocked: Blocked) -> dict[str, StateVersion] | None:
    states = {}
    for parent in blocked.missing.parents:
        if (state := await source.state_after(parent)) is None:
            # The parent is gone or unsound. Its descendants must not wait for it for ever.
            state = await source.state_before(blocked.event_id)
            return (
                None if state is None else dict.fromkeys([*blocked.missing.parents, WHOLE], state)
            )
        states[parent] = state
    return states
