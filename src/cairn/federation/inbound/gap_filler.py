"""Running the shards' errands: fetching what the events in their inboxes lack.

Walking back to events that we know is preferred, however long the gap, because then we work out
the state ourselves. A peer's word for the state is taken only where the walk cannot go on. An
errand is one step of a walk. The shard sees what is still missing, and sends the next.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Sequence

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front, standing
from cairn.federation.errors import RemoteError
from cairn.federation.inbound.fetch_requests import ERRAND, Blocked, Errand, attend
from cairn.federation.inbound.gaps import Step, Survey, cross, stash
from cairn.federation.inbound.left_out import retry_left_out
from cairn.federation.inbound.left_out_store import NO_ORIGIN
from cairn.federation.inbound.receiver import Receiver
from cairn.federation.inbound.receiving import settle_unverified, unverified_events, version_of
from cairn.federation.inbound.source import Source
from cairn.federation.inbound.verifier import KeysUnavailable, Verifier
from cairn.net.rpc.connection import Connection, pack
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.model import StateVersion
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

MAX_ERRANDS_AT_ONCE = 768
LONGEST_STRIDE = 1000
STOCK_STRIDE = 20
"""Synapse gives no more missing events than this, but five times as much history."""
MAX_STARTS = 20
QUICK_FAILURE_S = 5.0
AWAY_PATIENCE_S = 60.0
"""How long an origin may fail to answer before others' word for the state is taken."""
KEY_PATIENCE_S = 120.0
"""How long to wait for a server's keys before taking a state that lacks its events."""

_decode_errand = msgspec.msgpack.Decoder(Errand).decode


@standing
class GapFiller:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._running = 0
        front.cluster.dialer.handlers[ERRAND] = self._on_errand
        for index in range(front.cluster.shard_count):
            self._watch(index)

    def _watch(self, index: int) -> None:
        self._front.tasks.repeat(lambda: self._attend(index), 0.01)

    async def _attend(self, index: int) -> None:
        if self._front.is_in_charge(index):
            for escort in await self._front.cluster.call(attend, index):
                self._front.tasks.spawn(self._front.service(Receiver).finish(index, escort))
        else:
            await asyncio.sleep(1)

    def _on_errand(self, connection: Connection, number: int, body: Raw) -> None:
        if self._running >= MAX_ERRANDS_AT_ONCE:
            raise Unavailable("This front has too many errands")
        errand = _decode_errand(body)

        def answer(run: asyncio.Task[bool]) -> None:
            self._running -= 1
            has_helped = not run.cancelled() and run.exception() is None and run.result()
            connection.reply(number, pack(has_helped))

        self._running += 1
        self._front.tasks.spawn(_Run(self._front, errand).run()).add_done_callback(answer)


class _Run:
    def __init__(self, front: Front, errand: Errand) -> None:
        self._front = front
        self._call = front.cluster.call
        self._errand = errand
        self._room_id = errand.room_id

    async def run(self) -> bool:
        """Whether it was of any help."""
        errand = self._errand
        try:
            if errand.survey:
                return await self._unblock(errand.survey)
            if errand.origin == NO_ORIGIN:
                return await retry_left_out(self._front, errand.room_id)
            return await self._verify_held()
        except MatrixError as error:
            logger.info(
                "Events from %s in %s must wait: %s", errand.origin, errand.room_id, error.message
            )
            return False

    async def _verify_held(self) -> bool:
        verifier, after, has_all_keys = Verifier(self._front), "", True
        while held := await self._call(
            unverified_events, self._room_id, self._errand.origin, after
        ):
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
                        "%s from %s is unsound: %s", event_id, self._errand.origin, refusal.message
                    )
            await self._call(settle_unverified, self._room_id, self._errand.origin, outcomes)
            after = max(held)
        return has_all_keys

    async def _unblock(self, survey: Survey) -> bool:
        errand = self._errand
        origin, *others = [
            Source(self._front, server, self._room_id, survey)
            for server in (errand.origin, *errand.others)
        ]
        # Before any of these is judged, or its sender would seem not to be in the room.
        for server in {b.left_out_server for b in errand.blocked if b.left_out_server}:
            await retry_left_out(self._front, self._room_id, server)
        wanted = {parent: b.event_id for b in errand.blocked for parent in b.missing.parents}
        failure = None
        for source in (origin, *others) if wanted else ():
            try:
                if await self._step_back(source, wanted, survey.min_depth):
                    return True
            except RemoteError as error:
                failure = error if source is origin else failure
        # An origin that is merely away may yet close the gap, which is better than crossing it.
        patience_s = AWAY_PATIENCE_S if failure else 0.0
        due = [b for b in errand.blocked if b.may_cross and b.stuck_s >= patience_s]
        sources = others if failure else [origin, *others]
        outcomes = [await self._get_across(blocked, sources) for blocked in due]
        if any(outcomes) or None in outcomes:
            return any(outcomes)
        for bypass in errand.bypasses:
            source = Source(self._front, bypass.origin, self._room_id, survey)
            is_due = bypass.blocked.stuck_s >= patience_s
            if is_due and await self._get_across(bypass.blocked, [source], is_bypass=True):
                return True
        if failure:
            raise failure
        return False

    async def _step_back(self, source: Source, wanted: dict[str, str], min_depth: int) -> bool:
        step, starts = self._errand.step, dict(list(wanted.items())[:MAX_STARTS])
        events = []
        if step.is_stock:
            events = await self._or_nothing(source.history(list(starts), step.stride))
        if starts.keys().isdisjoint(event.event_id for event in events):
            children = list(dict.fromkeys(starts.values()))
            events = await self._or_nothing(source.missing_events(children, step.stride))
        if starts.keys().isdisjoint(event.event_id for event in events):
            events = await source.events(list(starts))
        is_stock = step.is_stock or len(events) == STOCK_STRIDE < step.stride
        events = [event for event in events if event.depth >= min_depth]
        if wanted.keys().isdisjoint(event.event_id for event in events):
            return False
        step = Step(min(step.stride * 4, LONGEST_STRIDE), is_stock)
        return await self._call(stash, self._room_id, self._errand.origin, events, [*wanted], step)

    async def _or_nothing(self, listing: Awaitable[list[Event]]) -> list[Event]:
        """A server that cannot make one list, however that shows, is asked in the next way.

        One that is down fails at `/event` too, and so is waited for. One that hangs is at first
        not given the chance to hang again, since other servers are asked only afterwards.
        """
        started = time.monotonic()
        try:
            return await listing
        except RemoteError:
            is_overdue = any(b.stuck_s >= AWAY_PATIENCE_S for b in self._errand.blocked)
            if time.monotonic() - started > QUICK_FAILURE_S and not is_overdue:
                raise
            return []

    async def _get_across(
        self, blocked: Blocked, sources: Sequence[Source], is_bypass: bool = False
    ) -> bool | None:
        """None if it waits only for keys."""
        for source in sources:
            try:
                if (states := await _parent_states(source, blocked)) is None:
                    continue
                await source.store_auth_chain(blocked.event_id, blocked.missing.auth_events)
                if states and source.is_missing_keys and blocked.stuck_s < KEY_PATIENCE_S:
                    return None
                if await self._call(cross, self._room_id, blocked.event_id, states, is_bypass):
                    return True
            except RemoteError as error:
                logger.info("The gap before %s stays open: %s", blocked.event_id, error.message)
        return False


async def _parent_states(source: Source, blocked: Blocked) -> dict[str, StateVersion] | None:
    states = {}
    for parent in blocked.missing.parents:
        if (state := await source.state_after(parent)) is None:
            # The parent is gone or unsound. Its descendants must not wait for it for ever.
            state = await source.state_before(blocked.event_id)
            return None if state is None else dict.fromkeys(blocked.missing.parents, state)
        states[parent] = state
    return states
