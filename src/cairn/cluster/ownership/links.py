"""Whether a node's own link is slow, judged by its supervisor from round trips to the others.

Heartbeats are small and may be late, so they cross a link that is too slow for anything else. Such
a node gives up its shards and the lead of the log. Each reply to a probe holds the peer's own usual
round trip. So the judgement needs no log, which a slow leader stalls, and a network that is slow
for all blames nobody. A peer that does not answer says nothing about speed, and is left out.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from math import inf
from statistics import median_low

from cairn.net.rpc.peers import Dialer, remote
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

ROUND_S = 0.5
SAMPLE_LIFE_S = 3.0
SLOW_TRIP_S, SLOW_FACTOR = 0.15, 4.0
ROUNDS_TO_BLAME = 3
FIRST_ROUNDS_TO_TRIAL, LAST_ROUNDS_TO_TRIAL = 8, 120
ROUNDS_TO_FORGET = 1200
TRIAL_BYTES, TRIAL_S = 512 << 10, 0.5
"""An idle link is quick however narrow it is. So it must carry this much each way to be trusted."""


@dataclass(frozen=True, slots=True)
class Sample:
    trip_s: float
    peers_usual_s: float
    is_voting: bool
    taken_at: float


class Verdict:
    """The rule, with no I/O."""

    def __init__(self) -> None:
        self.is_slow = False
        self._slow_rounds = self._calm_rounds = 0
        self._rounds_to_trial = FIRST_ROUNDS_TO_TRIAL

    @property
    def is_trial_due(self) -> bool:
        return self.is_slow and self._calm_rounds >= self._rounds_to_trial

    def note_round(self, usual_s: float, expected_s: float) -> None:
        """`usual_s` is infinite if no peer has answered."""
        if usual_s == inf:
            self._slow_rounds = 0
        elif usual_s > max(SLOW_TRIP_S, SLOW_FACTOR * expected_s):
            self._slow_rounds, self._calm_rounds = self._slow_rounds + 1, 0
            self.is_slow |= self._slow_rounds >= ROUNDS_TO_BLAME
        else:
            self._slow_rounds, self._calm_rounds = 0, self._calm_rounds + 1
            if self._calm_rounds >= ROUNDS_TO_FORGET:
                self._rounds_to_trial = FIRST_ROUNDS_TO_TRIAL

    def note_trial(self, has_passed: bool) -> None:
        """The next one comes later either way, as a link may pass and yet be too narrow."""
        self.is_slow, self._calm_rounds = not has_passed, 0
        self._rounds_to_trial = min(2 * self._rounds_to_trial, LAST_ROUNDS_TO_TRIAL)


class LinkWatch:
    """Repeat `probe` every `ROUND_S`. `peers` gives the other storage nodes' addresses, by name."""

    def __init__(
        self, dialer: Dialer, tasks: Tasks, own_address: str, peers: Callable[[], Mapping[str, str]]
    ) -> None:
        self.verdict = Verdict()
        self.usual_s = inf
        self.is_voting: Callable[[], bool] = lambda: False
        self._dialer = dialer
        self._tasks = tasks
        self._own_address = own_address
        self._peers = peers
        self._samples: dict[str, Sample] = {}
        self._probes: dict[str, asyncio.Task[None]] = {}

    def count_voting_peers(self) -> int:
        return sum(sample.is_voting for sample in self._recent().values())

    async def probe(self) -> None:
        was_slow = self.verdict.is_slow
        self._judge()
        if self.verdict.is_trial_due:
            self.verdict.note_trial(await self._carries_load())
        if self.verdict.is_slow != was_slow:
            news = "is quick again" if was_slow else "is slow, so it gives its shards to others"
            logger.warning("This node's link %s", news)
        self._probes = {at: probe for at, probe in self._probes.items() if not probe.done()}
        for address in {self._own_address, *self._peers().values()} - self._probes.keys():
            self._probes[address] = self._tasks.spawn(self._sample(address))

    def _recent(self) -> dict[str, Sample]:
        oldest = elapsed_s() - SAMPLE_LIFE_S
        self._samples = {at: each for at, each in self._samples.items() if each.taken_at > oldest}
        return {n: self._samples[at] for n, at in self._peers().items() if at in self._samples}

    def _judge(self) -> None:
        samples = list(self._recent().values())
        self.usual_s = median_low([each.trip_s for each in samples] or [inf])
        peers_s = median_low([each.peers_usual_s for each in samples] or [inf])
        # A call to itself shows what a round trip takes just because this process is busy.
        own = self._samples.get(self._own_address)
        self.verdict.note_round(self.usual_s, max(peers_s, own.trip_s if own else inf))

    async def _sample(self, address: str) -> None:
        await self._dialer.connect(address)  # A handshake's time is mostly the processor's.
        began = elapsed_s()
        usual_s, is_voting, _ = await self._dialer.call(address, echo, b"")
        now = elapsed_s()
        self._samples[address] = Sample(now - began, usual_s, is_voting, now)

    async def _carries_load(self) -> bool:
        addresses = [self._peers()[name] for name in self._recent()]

        async def carries_share(address: str) -> bool:
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(TRIAL_S):
                    await self._dialer.call(address, echo, bytes(TRIAL_BYTES // len(addresses)))
                return True
            return False

        carried = sum(await asyncio.gather(*map(carries_share, addresses)))
        return 2 * carried >= len(addresses) > 0


@remote
async def echo(watch: LinkWatch, padding: bytes) -> tuple[float, bool, bytes]:
    return watch.usual_s, watch.is_voting(), padding


@remote
async def is_link_slow(watch: LinkWatch) -> bool:
    return watch.verdict.is_slow
