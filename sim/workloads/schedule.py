"""When each event of a cell is due, and what it is. It depends on the seed, never on the target."""

import enum
import itertools
import random
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from sim.remote.link import MAX_PDUS, Link
from sim.workloads.spec import Stage
from sim.workloads.voices import LiveRoom, Voice

LOCAL_SHARE = 0.25
MEMBERSHIP_SHARE = 0.25
FORK_SHARE = 0.02
WITHHELD_SHARE = 0.01
CROWD_SHARE = 0.1
"""Of all events, if there is a crowd. The busiest room of the whole world has as many."""
BURST_SHARE = 0.1
"""Of the time."""
_BURST_PERIOD_SECONDS = 10.0
_GOLDEN_RATIO = 0.618034


class Twist(enum.Enum):
    NONE = enum.auto()
    FORK = enum.auto()
    """The server has not heard of the room's newest events, and follows its own last one."""
    WITHHELD_PARENT = enum.auto()
    """Two events, of which only the second is pushed."""


@dataclass(slots=True)
class LocalSend:
    due: float
    """Seconds into the stage."""
    room: LiveRoom


@dataclass(slots=True)
class RemoteSend:
    due: float
    voice: Voice
    membership: bool
    twist: Twist
    travelled_before: float = 0.0
    """Its link's `travelled_seconds` when it fell due."""


Slot = tuple[float, LocalSend | list[RemoteSend]]


def everyday(rng: random.Random, rooms: Sequence[LiveRoom], stage: Stage) -> Iterator[Slot]:
    weights = list(itertools.accumulate(room.plan.share for room in rooms))
    extra = (1 - LOCAL_SHARE) * WITHHELD_SHARE
    for due in _arrivals(rng, stage.rate * weights[-1] / (1 + extra), stage.seconds):
        [room] = rng.choices(rooms, cum_weights=weights)
        if rng.random() < LOCAL_SHARE:
            yield due, LocalSend(due, room)
        else:
            # Local members only talk, so remote events carry all of a room's membership changes.
            membership = MEMBERSHIP_SHARE / (1 - LOCAL_SHARE)
            yield due, [_remote(rng, due, rng.choice(room.voices), membership, WITHHELD_SHARE)]


def bulk(rng: random.Random, rooms: Sequence[LiveRoom], stage: Stage) -> Iterator[Slot]:
    """Each transaction spreads over its origin's rooms, so that every room keeps its share."""
    voices: dict[Link, list[Voice]] = {}
    for room in rooms:
        for voice in room.voices:
            voices.setdefault(voice.link, []).append(voice)
    origins = [
        (own, list(itertools.accumulate(v.room.plan.share / len(v.room.voices) for v in own)))
        for own in voices.values()
    ]
    totals = list(itertools.accumulate(weights[-1] for _, weights in origins))
    for due in _arrivals(rng, stage.rate * totals[-1] / MAX_PDUS, stage.seconds):
        [(own, weights)] = rng.choices(origins, cum_weights=totals)
        chosen = rng.choices(own, cum_weights=weights, k=MAX_PDUS)
        yield due, [_remote(rng, due, voice, MEMBERSHIP_SHARE, 0.0) for voice in chosen]


def crowd(rng: random.Random, rooms: Sequence[LiveRoom], stage: Stage) -> Iterator[Slot]:
    """All of `stage.rate` if the crowd is in one of these rooms, and otherwise nothing."""
    voices = [voice for room in rooms for voice in room.crowd]
    rate = stage.rate / (1 + WITHHELD_SHARE) if voices else 0.0
    for due in _arrivals(rng, rate, stage.seconds):
        yield due, [_remote(rng, due, rng.choice(voices), MEMBERSHIP_SHARE, WITHHELD_SHARE)]


def in_bursts(slots: Iterable[Slot], factor: float, seconds: float) -> Iterator[Slot]:
    """The same events in the same order, drawn together once in each period.

    Every cell has its bursts at the same times. Their place in the period varies, so that they
    do not keep step with a timer of the target's.
    """
    period = seconds / max(1, round(seconds / _BURST_PERIOD_SECONDS))
    calm = (1 - factor * BURST_SHARE) / (1 - BURST_SHARE)
    for even, work in slots:
        number, events = divmod(even / period, 1)
        before = (number + 1) * _GOLDEN_RATIO % 1 * (1 - BURST_SHARE) * calm
        inside = min(max(0.0, events - before), factor * BURST_SHARE)
        due = (number + inside / factor + (events - inside) / calm) * period
        for send in [work] if isinstance(work, LocalSend) else work:
            send.due = due
        yield due, work


def _remote(
    rng: random.Random, due: float, voice: Voice, membership: float, withheld: float
) -> RemoteSend:
    dice = rng.random()
    twist = Twist.NONE
    if dice < FORK_SHARE + withheld:
        twist = Twist.FORK if dice < FORK_SHARE else Twist.WITHHELD_PARENT
    return RemoteSend(due, voice, not voice.room.plan.private and rng.random() < membership, twist)


def _arrivals(rng: random.Random, rate: float, seconds: float) -> Iterator[float]:
    """A Poisson process, conditioned on bringing its expected number of arrivals."""
    due = 0.0
    for remaining in range(int(rate * seconds + rng.random()), 0, -1):
        due += (seconds - due) * (1 - rng.random() ** (1 / remaining))
        yield due
