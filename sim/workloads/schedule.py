"""When each event of a cell is due, and what it is. It depends on the seed, never on the target."""

import enum
import itertools
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from sim.remote.link import MAX_PDUS, Link
from sim.workloads.spec import Stage
from sim.workloads.voices import LiveRoom, Voice

LOCAL_SHARE = 0.25
MEMBERSHIP_SHARE = 0.25
FORK_SHARE = 0.02
WITHHELD_SHARE = 0.01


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
