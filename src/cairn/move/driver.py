"""Carries out the old cluster's side of the cutover. Every front runs one, and none is needed."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import ROTATIONS_KEY
from cairn.cluster.front import Front
from cairn.move import custody, cutover, target
from cairn.move.channel import Peer
from cairn.move.cutover import Phase, Reply
from cairn.move.source import Source
from cairn.move.state import HURRIED_POLL_S, Watch, carry_out, read_sighting, rest_after_poll
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks
from cairn.storage.log import read_key

ALERTING_S = 1.5
"""Time for every process of both clusters to hear of the attempt, and start watching closely."""
HELP_AFTER_S = {Phase.READYING: 4.0, Phase.SEALED: 1.5}
"""One front drives. If a phase lasts this long, it may be dead, and all the others join in."""
HELPER_REST_S = 0.25
ANSWER_PATIENCE_S = 4.0


class Driver:
    def __init__(
        self,
        front: Front,
        access: Access,
        watch: Watch,
        peer: Peer,
        find_backlog: Callable[[], Awaitable[str | None]],
    ) -> None:
        self._front = front
        self._access = access
        self._watch = watch
        self._peer = peer
        self._find_backlog = find_backlog
        self._source = Source(access, front.cluster)
        self.tasks = Tasks()
        self.tasks.repeat(self._advance, HURRIED_POLL_S)
        # On its own, so that no wait for the other cluster can prolong a seal.
        self.tasks.repeat(self._give_up_if_overdue, HELPER_REST_S)

    def _waited_s(self) -> float:
        return monotonic_s() - self._watch.since

    async def _give_up_if_overdue(self) -> None:
        if departure := self._watch.standing.departure:
            for swap in cutover.on_waiting(departure, self._waited_s()):
                await carry_out(self._access.log, swap)

    async def _advance(self) -> None:
        front, log, phase = self._front, self._access.log, self._watch.standing.phase
        if phase is None or phase not in HELP_AFTER_S:
            return
        if not front.is_in_charge():
            if self._waited_s() < HELP_AFTER_S[phase]:
                return
            # Before the seal nobody waits, so all the helpers together ask as often as one.
            helpers = len(front.cluster.view.fronts()) if phase is Phase.READYING else 1
            await asyncio.sleep(min(HELPER_REST_S * max(1, helpers), HELP_AFTER_S[phase]))
        began_s = monotonic_s()
        sighting = await read_sighting(log, front.cluster.shard_count)
        is_readying = sighting.departure.phase is Phase.READYING
        rotations = await read_key(log, ROTATIONS_KEY) if is_readying else None
        try:
            heir = sighting.departure.target
            keys = custody.keys_for(self._access.home, front.server_name, heir, rotations)
        except FileNotFoundError:
            return  # Another front has seen the handover.
        replies: list[Reply] = []
        for request in cutover.next_request(sighting, keys):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ANSWER_PATIENCE_S):
                    replies += await self._peer.call(target.ask, request)
        backlog: str | None = ""
        if is_readying and replies and sighting.departure.is_forced is not True:
            backlog = await self._find_backlog()
        if backlog is None:
            backlog, replies = "", []
        if is_readying and replies and not backlog:
            # The seal is refused until every owner has left its ledgers. That slows every commit,
            # so it is not asked for while the new cluster may never become ready.
            await self._source.keep_records_in_log()
        if phase is Phase.READYING and self._waited_s() < ALERTING_S:
            await asyncio.sleep(min(HELPER_REST_S, ALERTING_S - self._waited_s()))
            return
        if is_readying and not replies:
            await rest_after_poll(began_s)
        for reply in replies:
            sighting = await read_sighting(log, front.cluster.shard_count)
            for swap in cutover.on_reply(sighting, reply, keys, self._waited_s(), backlog):
                await carry_out(log, swap)
                await self._watch.refresh()
