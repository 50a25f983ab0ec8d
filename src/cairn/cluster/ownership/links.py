"""Whether a node's own link is slow, judged by its supervisor from round trips to the others.

Heartbeats are small and may be late, so they cross a link that is too slow for anything else. Such
a node gives up its shards and the lead of the log. Each reply to a probe holds the peer's own usual
round trip. So the judgement needs no log, which a slow leader stalls, and a network that is slow
for all blames nobody. A peer that does not answer says nothing about speed, and is left out.

A node that reaches only a minority can store no blob, and one that only a minority can call serves
nobody, though heartbeats may get through. Either is treated alike, if a peer that it does reach
says that a majority is there. So is a node whose shard workers' ports are shut to a majority.
A node that reaches no peer hears it through the log, as workers' heartbeats say the same.

While all is well, a node probes the next node by name in every round, and the others in turn. When
a probe is late or fails, the node probes all its peers at once and tells each to do likewise.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from math import inf
from statistics import median_low
from typing import NamedTuple

from cairn.net.rpc.peers import Dialer, accepts_connections, remote
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

ROUND_S = 0.5
SAMPLE_LIFE_S = 3.0
WORKER_LIFE_S, PORT_REST_S = 1.0, 1.5
"""How long a shard worker's word holds, and the rest between tries of its port."""
CALM_PORT_REST_S = 20.0
"""At most, while all is well, but for the next node's ports."""
ROUNDS_IN_TURN = 4
"""While all is well, each peer is probed once in so many. That is well within a sample's life."""
ALERT_ROUNDS = 20
"""For so many after a sign of trouble, every peer is probed in every round."""
SLOW_TRIP_S, SLOW_FACTOR = 0.15, 4.0
ROUNDS_TO_BLAME = 3
ROUNDS_TO_BLAME_A_CUT = 10
"""Longer than a peer may go on saying that it reaches nodes which have died."""
FIRST_ROUNDS_TO_TRIAL, LAST_ROUNDS_TO_TRIAL = 8, 120
ROUNDS_TO_FORGET = 1200
TRIAL_BYTES, TRIAL_S = 512 << 10, 0.5
"""An idle link is quick however narrow it is. So it must carry this much each way to be trusted."""


class Echo(NamedTuple):
    """What a peer says of itself."""

    usual_s: float
    is_voting: bool
    reaches_majority: bool
    fails_to_call_back: bool
    workers: tuple[str, ...] = ()
    """The addresses at which its shard workers listen now."""


@dataclass(frozen=True, slots=True)
class Sample:
    trip_s: float
    peer: Echo
    taken_at: float


class Verdict:
    """The rule, with no I/O."""

    def __init__(self) -> None:
        self.is_slow = False
        self._slow_rounds = self._calm_rounds = self._cut_rounds = 0
        self._rounds_to_trial = FIRST_ROUNDS_TO_TRIAL

    @property
    def has_doubts(self) -> bool:
        return bool(self.is_slow or self._slow_rounds or self._cut_rounds)

    @property
    def is_trial_due(self) -> bool:
        return self.is_slow and self._calm_rounds >= self._rounds_to_trial

    def note_round(self, usual_s: float, expected_s: float, is_cut_off: bool) -> None:
        """`usual_s` is infinite if no peer has answered."""
        self._cut_rounds = self._cut_rounds + 1 if is_cut_off else 0
        if self._cut_rounds >= ROUNDS_TO_BLAME_A_CUT:
            self.is_slow, self._calm_rounds = True, 0
        elif usual_s == inf:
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
        self,
        dialer: Dialer,
        tasks: Tasks,
        own_name: str,
        own_address: str,
        peers: Callable[[], Mapping[str, str]],
    ) -> None:
        self.verdict = Verdict()
        self.usual_s = inf
        self.is_voting: Callable[[], bool] = lambda: False
        self._dialer = dialer
        self._tasks = tasks
        self._own_name = own_name
        self._own_address = own_address
        self._peers = peers
        self._samples: dict[str, Sample] = {}
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._out_of_reach: set[str] = set()
        """Addresses whose last probe failed, though a majority was there when it began."""
        self._one_way: set[str] = set()
        """Addresses whose last probe failed, though they were calling us when it began."""
        self._called_at: dict[str, float] = {}
        self._listening_at: dict[str, float] = {}
        """This node's shard workers, by address."""
        self._majority_heard_at = -inf
        """When one of them last found in the log that another node reaches a majority."""
        self._ports_due_at: dict[str, tuple[float, float]] = {}
        """By peer: when its ports may next be tried, and when they must be."""
        self._shut: set[str] = set()
        """Peers' addresses. One of their workers took no connection when it was last tried."""
        self._troubled: set[str] = set()
        """Peers' addresses whose last probe was late or failed."""
        self._round = 0
        self._alert_until_round = ALERT_ROUNDS
        self._unwarned: set[str] = set()
        """Peers' addresses that have yet to hear of trouble that this node has found."""

    def be_alert(self) -> None:
        was_calm = self._is_calm()
        self._alert_until_round = self._round + ALERT_ROUNDS
        if was_calm:
            self._probe_each(set(self._peers().values()))

    def note_worker(self, address: str) -> None:
        self._listening_at[address] = elapsed_s()

    def note_majority_elsewhere(self) -> None:
        self._majority_heard_at = elapsed_s()

    def reaches_majority(self) -> bool:
        return self._is_majority(len(self._recent()))

    def answer(self, caller: str) -> Echo:
        if address := self._peers().get(caller):
            self._called_at[address] = elapsed_s()
        fails = address in self._one_way or address in self._shut_minority()
        oldest = elapsed_s() - WORKER_LIFE_S
        workers = tuple(worker for worker, at in self._listening_at.items() if at > oldest)
        return Echo(self.usual_s, self.is_voting(), self.reaches_majority(), fails, workers)

    def count_voting_peers(self) -> int:
        return sum(sample.peer.is_voting for sample in self._recent().values())

    async def probe(self) -> None:
        was_slow = self.verdict.is_slow
        self._judge()
        if self.verdict.is_trial_due:
            self.verdict.note_trial(await self._carries_load())
        if self.verdict.is_slow != was_slow:
            news = "is slow or reaches too few nodes, so it gives its shards to others"
            logger.warning("This node's link %s", "is quick again" if was_slow else news)
        self._round += 1
        if self.verdict.has_doubts:
            self._alert_until_round = self._round + ALERT_ROUNDS
            self._unwarned = set(self._peers().values())
        self._probe_each({self._own_address, *self._due_peers()})

    def _is_calm(self) -> bool:
        return self._round > self._alert_until_round

    def _ring(self) -> list[str]:
        """The peers' addresses, beginning with the next node's."""
        peers = self._peers()
        return [peers[name] for name in sorted(peers, key=lambda n: (n < self._own_name, n))]

    def _due_peers(self) -> list[str]:
        ring = self._ring()
        if not self._is_calm():
            return ring
        in_doubt = [at for at in ring if at in self._troubled or at not in self._samples]
        return [*ring[:1], *ring[1 + self._round % ROUNDS_IN_TURN :: ROUNDS_IN_TURN], *in_doubt]

    def _note_trouble(self, address: str) -> None:
        """A peer that stays dead or slow is no news."""
        if address not in self._troubled and address != self._own_address:
            self._troubled.add(address)
            self._raise_alarm()

    def _raise_alarm(self) -> None:
        self._unwarned = set(self._peers().values())
        self.be_alert()

    def _probe_each(self, addresses: set[str]) -> None:
        self._probes = {at: probe for at, probe in self._probes.items() if not probe.done()}
        for address in addresses - self._probes.keys():
            self._probes[address] = self._tasks.spawn(self._sample(address))

    def _recent(self) -> dict[str, Sample]:
        oldest = elapsed_s() - SAMPLE_LIFE_S
        self._samples = {at: each for at, each in self._samples.items() if each.taken_at > oldest}
        return {n: self._samples[at] for n, at in self._peers().items() if at in self._samples}

    def _judge(self) -> None:
        samples = list(self._recent().values())
        self.usual_s = median_low([each.trip_s for each in samples] or [inf])
        peers_s = median_low([each.peer.usual_s for each in samples] or [inf])
        # A call to itself shows what a round trip takes just because this process is busy.
        own = self._samples.get(self._own_address)
        expected_s = max(peers_s, own.trip_s if own else inf)
        one_way = {at for at, each in self._samples.items() if each.peer.fails_to_call_back}
        if len(self._peers()) == 1:
            one_way -= self._shut  # Two nodes that are both shut would both be blamed.
        in_reach = set(self._peers().values()) - self._out_of_reach - one_way
        # A heartbeat says only that its node can call a majority. This one may do just as well.
        is_outdone = any(each.peer.reaches_majority for each in samples) or (
            self._is_majority_there() and not self.reaches_majority()
        )
        is_cut_off = is_outdone and not self._is_majority(len(in_reach))
        self.verdict.note_round(self.usual_s, expected_s, is_cut_off)

    def _is_majority(self, peer_count: int) -> bool:
        """Together with this node."""
        return 2 * (peer_count + 1) > len(self._peers()) + 1

    def _is_majority_there(self) -> bool:
        if self._majority_heard_at > elapsed_s() - WORKER_LIFE_S:
            return True
        return any(sample.peer.reaches_majority for sample in self._recent().values())

    async def _sample(self, address: str) -> None:
        was_majority_there = self._is_majority_there()
        was_calling = self._called_at.get(address, -inf) > elapsed_s() - SAMPLE_LIFE_S
        is_alarm = address in self._unwarned
        self._unwarned.discard(address)
        lateness = asyncio.get_running_loop().call_later(SLOW_TRIP_S, self._note_trouble, address)
        try:
            await self._dialer.connect(address)  # A handshake's time is mostly the processor's.
            began = elapsed_s()
            peer, _ = await self._dialer.call(address, echo, self._own_name, b"", is_alarm)
        except Unavailable:
            (self._out_of_reach.add if was_majority_there else self._out_of_reach.discard)(address)
            (self._one_way.add if was_calling else self._one_way.discard)(address)
            self._note_trouble(address)
            return
        finally:
            lateness.cancel()
        now = elapsed_s()
        if now - began > SLOW_TRIP_S or peer.fails_to_call_back:
            self._note_trouble(address)
        else:
            self._troubled.discard(address)
        self._out_of_reach.discard(address)
        self._one_way.discard(address)
        self._samples[address] = Sample(now - began, peer, now)
        if address != self._own_address and self._are_ports_due(address):
            self._ports_due_at[address] = inf, inf
            self._tasks.spawn(self._try_ports(address, peer.workers))

    def _are_ports_due(self, address: str) -> bool:
        soonest, latest = self._ports_due_at.get(address, (-inf, -inf))
        can_wait = self._is_calm() and address not in {*self._ring()[:1], *self._shut}
        return elapsed_s() >= (latest if can_wait else soonest)

    def _shut_minority(self) -> set[str]:
        """If half are shut, too few could take their shards, which open connections may reach.

        The only peer is an exception, as this node can take them all.
        """
        shut = self._shut.intersection(self._peers().values())
        return shut if len(shut) <= max(1, len(self._peers()) // 2) else set()

    async def _try_ports(self, address: str, workers: tuple[str, ...]) -> None:
        try:
            are_open = await asyncio.gather(*map(accepts_connections, workers))
            # If its supervisor takes none either, as while DNS is down, open connections decide.
            is_shut = not all(are_open) and await accepts_connections(address)
            if is_shut and address not in self._shut:
                self._raise_alarm()
            (self._shut.add if is_shut else self._shut.discard)(address)
        finally:
            now, calm_rest_s = elapsed_s(), chance.uniform(PORT_REST_S, CALM_PORT_REST_S)
            self._ports_due_at[address] = now + PORT_REST_S, now + calm_rest_s

    async def _carries_load(self) -> bool:
        addresses = [self._peers()[name] for name in self._recent()]

        async def carries_share(address: str) -> bool:
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(TRIAL_S):
                    padding = bytes(TRIAL_BYTES // len(addresses))
                    await self._dialer.call(address, echo, self._own_name, padding, False)
                return True
            return False

        carried = sum(await asyncio.gather(*map(carries_share, addresses)))
        return 2 * carried >= len(addresses) > 0


@remote("cluster.echo")
async def echo(watch: LinkWatch, caller: str, padding: bytes, is_alarm: bool) -> tuple[Echo, bytes]:
    """`is_alarm`: the caller has found a sign of trouble."""
    if is_alarm:
        watch.be_alert()
    return watch.answer(caller), padding


@remote("cluster.is_link_slow")
async def is_link_slow(watch: LinkWatch, worker_address: str | None) -> bool:
    """Each shard worker asks every round. It gives its address if other machines need that."""
    if worker_address:
        watch.note_worker(worker_address)
    return watch.verdict.is_slow


@remote("cluster.compare_reach")
async def compare_reach(watch: LinkWatch, is_majority_elsewhere: bool) -> bool:
    """A shard worker brings what others' heartbeats say, and learns what its own should."""
    if is_majority_elsewhere:
        watch.note_majority_elsewhere()
    return watch.reaches_majority()
