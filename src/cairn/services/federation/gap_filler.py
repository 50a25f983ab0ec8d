"""Draining the inbox: fetching what its events lack, until each has a verdict.

Walking back to events that we know is preferred, however long the gap, because then we work out
the state ourselves. A peer's word for the state is taken only where the walk cannot go on.
"""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

from cairn.cluster.tasks import Tasks
from cairn.federation.errors import Refused, RemoteError
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.model import StateVersion
from cairn.rooms.remote.gaps import Blocked, Survey, cross, drain, stash
from cairn.rooms.remote.inbox import CLAIM_S, claim_trays, release_tray, renew_claim
from cairn.rooms.remote.receiving import settle_unverified, unverified_events, version_of
from cairn.services.federation.source import Source
from cairn.services.federation.verifier import KeysUnavailable, Verifier
from cairn.services.front import Front, standing

logger = logging.getLogger(__name__)

MAX_TRAYS_AT_ONCE = 256
TRAYS_PER_CLAIM = 16
FIRST_STRIDE, LONGEST_STRIDE = 20, 1000
STOCK_STRIDE = 20
"""Synapse gives no more missing events than this, but five times as much history."""
MAX_STARTS = 20
OTHER_SOURCES = 2
KEY_PATIENCE_S = 120.0
"""How long to wait for a server's keys before taking a state that lacks its events."""


@standing
class GapFiller:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._working: set[tuple[str, str]] = set()
        for index in range(front.cluster.shard_count):
            self._watch(index)

    def _watch(self, index: int) -> None:
        self._front.tasks.repeat(lambda: self._claim(index), 0.01)

    async def _claim(self, index: int) -> None:
        if not self._front.is_in_charge(index) or len(self._working) >= MAX_TRAYS_AT_ONCE:
            await asyncio.sleep(1)
            return
        claimed = await self._front.cluster.call(claim_trays, index, TRAYS_PER_CLAIM)
        for room_id, origin, stuck_s in claimed:
            if (room_id, origin) not in self._working:
                self._working.add((room_id, origin))
                self._front.tasks.spawn(self._work(room_id, origin, stuck_s))

    async def _work(self, room_id: str, origin: str, stuck_s: float) -> None:
        call, renewal, is_stuck = self._front.cluster.call, Tasks(), True

        async def renew() -> None:
            await asyncio.sleep(CLAIM_S / 3)
            await call(renew_claim, room_id, origin)

        renewal.repeat(renew, 0)
        try:
            is_stuck = not await _Tray(self._front, room_id, origin, stuck_s).empty()
        except MatrixError as error:
            logger.info("Events from %s in %s must wait: %s", origin, room_id, error.message)
        finally:
            renewal.cancel()
            self._working.remove((room_id, origin))
        await call(release_tray, room_id, origin, is_stuck)


class _Tray:
    def __init__(self, front: Front, room_id: str, origin: str, stuck_s: float) -> None:
        self._front = front
        self._call = front.cluster.call
        self._room_id = room_id
        self._origin = origin
        self._stuck_s = stuck_s
        self._tried: set[str] = set()

    async def empty(self) -> bool:
        """Whether it got through everything."""
        has_all_keys = await self._verify_held()
        while True:
            drained = await self._call(drain, self._room_id, self._origin)
            fresh = [b for b in drained.blocked if b.held.event_id not in self._tried]
            if fresh and drained.survey:
                await self._unblock(fresh, drained.survey)
            elif not (drained.judged and drained.is_waiting):
                return has_all_keys and not drained.is_waiting

    async def _verify_held(self) -> bool:
        verifier, after, has_all_keys = Verifier(self._front), "", True
        while held := await self._call(unverified_events, self._room_id, self._origin, after):
            version = await self._call(version_of, self._room_id)
            outcomes: dict[str, Event | None] = dict.fromkeys(held)
            for event_id, json in held.items():
                if version is None:  # It was kept for a join that failed.
                    break
                try:
                    outcomes[event_id] = await verifier.one(json, ROOM_VERSIONS[version[0]])
                except KeysUnavailable:
                    del outcomes[event_id]
                    has_all_keys = False
                except MatrixError as refusal:
                    logger.info(
                        "%s from %s is unsound: %s", event_id, self._origin, refusal.message
                    )
            await self._call(settle_unverified, self._room_id, self._origin, outcomes)
            after = max(held)
        return has_all_keys

    async def _unblock(self, blocked: list[Blocked], survey: Survey) -> None:
        """Get something that these events need, or else mark them as tried."""
        others = [server for server in survey.sources if server != self._origin][:OTHER_SOURCES]
        origin, *helpers = [
            Source(self._front, server, self._room_id, survey) for server in (self._origin, *others)
        ]
        wanted = {parent: b.held.event_id for b in blocked for parent in b.missing.parents}
        failure = None
        for source in (origin, *helpers) if wanted else ():
            try:
                if await self._walk_back(source, wanted, survey.min_depth):
                    return
            except RemoteError as error:
                failure = error if source is origin else failure
        # An origin that is merely away may yet close the gap, which is better than crossing it.
        if failure and not helpers:
            raise failure
        for entry in blocked:
            self._tried.add(entry.held.event_id)
            await self._get_across(entry, helpers if failure else (origin, *helpers))

    async def _walk_back(self, source: Source, wanted: dict[str, str], min_depth: int) -> bool:
        """Fill the tray with ancestors, as far as they go. Whether it gained any."""
        stride, has_gained, is_stock = FIRST_STRIDE, False, False
        held: set[str] = set()
        while wanted:
            starts = dict(list(wanted.items())[:MAX_STARTS])
            events = await self._step_back(source, starts, stride, is_stock)
            is_stock = is_stock or len(events) == STOCK_STRIDE < stride
            events = [e for e in events if e.depth >= min_depth and e.event_id not in held]
            if wanted.keys().isdisjoint(event.event_id for event in events):
                break
            stashed = await self._call(stash, self._room_id, self._origin, events, wanted)
            if stashed is None:
                break
            held.update(stashed.event_ids)
            wanted = {
                parent: child for parent, child in stashed.wanted.items() if parent not in held
            }
            stride, has_gained = min(stride * 4, LONGEST_STRIDE), has_gained or stashed.is_news
        return has_gained

    async def _step_back(
        self, source: Source, starts: dict[str, str], stride: int, is_stock: bool
    ) -> list[Event]:
        events = await source.history(list(starts), stride) if is_stock else []
        if starts.keys().isdisjoint(event.event_id for event in events):
            # A server that is down fails again below. One that fails only here must not block us.
            with contextlib.suppress(Refused):
                events = await source.missing_events(list(dict.fromkeys(starts.values())), stride)
        if starts.keys().isdisjoint(event.event_id for event in events):
            events = await source.events(list(starts))
        return events

    async def _get_across(self, blocked: Blocked, sources: Sequence[Source]) -> None:
        held, missing = blocked.held, blocked.missing
        for source in sources:
            try:
                if (states := await _parent_states(source, blocked)) is None:
                    continue
                await source.store_auth_chain(held.event_id, missing.auth_events)
                if states and source.is_missing_keys and self._stuck_s < KEY_PATIENCE_S:
                    return
                if await self._call(cross, self._room_id, held, states):
                    return
            except RemoteError as error:
                logger.info("The gap before %s stays open: %s", held.event_id, error.message)


async def _parent_states(source: Source, blocked: Blocked) -> dict[str, StateVersion] | None:
    states = {}
    for parent in blocked.missing.parents:
        if (state := await source.state_after(parent)) is None:
            # The parent is gone or unsound. Its descendants must not wait for it for ever.
            state = await source.state_before(blocked.held.event_id)
            return None if state is None else dict.fromkeys(blocked.missing.parents, state)
        states[parent] = state
    return states
