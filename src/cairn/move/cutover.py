"""The cutover, as pure functions from what was observed to effects.

Each cluster keeps one value in its log: the old one a `Departure`, the new one an `Arrival`.
Nothing else is remembered, so any number of processes may drive a cutover and any of them may die.
An observation may be stale, and an effect may be lost, repeated or carried out much later. Safety
rests on three things, and on no clock:

- A value changes only by a `Swap`, and never returns to an earlier one.
- The old cluster commits nothing while it is sealed, and hands over only the heads that it was
  sealed at, once the new cluster has proved those same heads and no old owner can answer.
- The new cluster commits nothing until it hears of a handover that the old log has committed.

    COPYING -> READYING -> SEALED -> HANDED_OVER
       ^-----------'---------'       (any but the last may also be ABORTED)
"""

import enum
from dataclasses import dataclass
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

READYING_PATIENCE_S = 30.0
SEAL_PATIENCE_S, LONG_SEAL_PATIENCE_S = 10.0, 30.0
BACKLOG_ADVICE = "A cutover would add to that. Wait for a quieter hour, or add --force."

Heads = tuple[tuple[int, int], ...]
"""For each shard, the number of its last record and the running digest of all its records."""


class Phase(enum.Enum):
    COPYING = "copying"
    READYING = "readying"
    SEALED = "sealed"
    HANDED_OVER = "handed over"
    ABORTED = "aborted"


class Handover(msgspec.Struct, frozen=True, tag=True):
    target: str
    heads: Heads
    grant: bytes
    """The old cluster's signature. The key that was sent ahead cannot be read without it."""


class Departure(msgspec.Struct, frozen=True):
    target: str
    phase: Phase = Phase.COPYING
    attempt: int = 0
    """Rises with every cutover and every new move, which is why no value comes back."""
    is_rehearsal: bool = False
    handover: Handover | None = None
    sealed_s: float = 0.0
    """How long the last attempt took from its seal to its proof."""
    failure: str = ""
    """Why the last attempt was given up."""
    may_pause_long: bool | msgspec.UnsetType = msgspec.UNSET
    """Unset unless true, since a swap compares the bytes that an earlier release stored."""
    is_forced: bool | msgspec.UnsetType = msgspec.UNSET
    """It seals even over requests that are already late. Unset unless true."""

    @property
    def is_sealed(self) -> bool:
        return self.phase in (Phase.SEALED, Phase.HANDED_OVER)


class Arrival(msgspec.Struct, frozen=True):
    target: str
    attempt: int = 0
    """The latest attempt that the old cluster has told of."""
    locked_key: bytes = b""
    handover: Handover | None = None
    is_import: bool | msgspec.UnsetType = msgspec.UNSET
    """The server comes from Synapse, so its shards are open to be filled. Unset unless true."""

    @property
    def is_sealed(self) -> bool:
        return self.handover is None and not self.is_import


class Prepare(msgspec.Struct, frozen=True, tag=True):
    target: str
    attempt: int
    locked_key: bytes
    rotations: bytes | None = None
    may_pause_long: bool = False


class Prove(msgspec.Struct, frozen=True, tag=True):
    target: str
    attempt: int
    heads: Heads
    locked_key: bytes
    """What the asker's grant would unlock. Only a cluster that holds just that gives a proof."""


class Ready(msgspec.Struct, frozen=True, tag=True):
    target: str
    attempt: int


class Proof(msgspec.Struct, frozen=True, tag=True):
    target: str
    attempt: int
    heads: Heads


Request = Prepare | Prove | Handover
Reply = Ready | Proof
State = TypeVar("State", Departure, Arrival)


@dataclass(frozen=True, slots=True)
class Swap(Generic[State]):
    """Replace the value if it is still `old`, and set the cluster's seal to match, in one write."""

    old: State | None
    new: State


@dataclass(frozen=True, slots=True)
class Keys:
    """The signing key as the old cluster sends it to one target, and what unlocks it."""

    locked_key: bytes
    grant: bytes
    rotations: bytes | None = None
    """What makes the later keys from it. None can be added during an attempt."""


@dataclass(frozen=True, slots=True)
class Sighting:
    """The old cluster's log at one instant."""

    departure: Departure
    heads: Heads
    is_quiet: bool
    """No shard has an owner that could still answer. None can gain one under a seal."""


class Refused(Exception):
    """An operator's request that does not fit the state of the move."""


# The operator.


def start(departure: Departure | None, target: str) -> list[Swap[Departure]]:
    if departure is None or departure.phase is Phase.ABORTED:
        attempt = departure.attempt + 1 if departure else 0
        return [Swap(departure, Departure(target, attempt=attempt))]
    if departure.phase is Phase.HANDED_OVER:
        raise Refused("This cluster has already handed the server over.")
    if departure.target != target:
        raise Refused("A move to another cluster is under way. End it with: cairn move abort")
    return []


def begin(
    departure: Departure | None,
    is_rehearsal: bool,
    told: int = 0,
    may_pause_long: bool = False,
    is_forced: bool = False,
) -> list[Swap[Departure]]:
    """Ask for a cutover. Asking for one that is under way, or done, changes nothing.

    `told` is the new cluster's latest attempt, which is ahead if this one's disks were put back.
    """
    if departure is None or departure.phase is Phase.ABORTED:
        raise Refused("No move is under way. Begin one with: cairn move start --to NEW")
    if departure.phase is Phase.COPYING:
        attempt = max(departure.attempt, told) + 1
        asked = Departure(departure.target, Phase.READYING, attempt, is_rehearsal)
        asked = replace(
            asked,
            may_pause_long=may_pause_long or msgspec.UNSET,
            is_forced=is_forced or msgspec.UNSET,
        )
        return [Swap(departure, asked)]
    if departure.is_rehearsal != is_rehearsal:
        running = "A rehearsal" if departure.is_rehearsal else "The cutover"
        raise Refused(f"{running} has already begun.")
    return []


def abort(departure: Departure | None) -> list[Swap[Departure]]:
    if departure is None or departure.phase is Phase.ABORTED:
        return []
    if departure.phase is Phase.HANDED_OVER:
        raise Refused("The server has been handed over. Going back is another move.")
    return [Swap(departure, replace(departure, phase=Phase.ABORTED))]


# The old cluster.


def next_request(sighting: Sighting, keys: Keys) -> list[Request]:
    departure = sighting.departure
    if departure.phase is Phase.READYING:
        target, is_long = departure.target, departure.may_pause_long is True
        return [Prepare(target, departure.attempt, keys.locked_key, keys.rotations, is_long)]
    if departure.phase is Phase.SEALED:
        return [Prove(departure.target, departure.attempt, sighting.heads, keys.locked_key)]
    return [departure.handover] if departure.handover else []


def on_reply(
    sighting: Sighting, reply: Reply, keys: Keys, waited_s: float, backlog: str = ""
) -> list[Swap[Departure]]:
    """`backlog` says which requests are too late already to bear a pause, if any are."""
    departure = sighting.departure
    if not _answers(reply, departure):
        return []
    if isinstance(reply, Ready) and departure.phase is Phase.READYING:
        if backlog:
            return _give_up(departure, f"{backlog} {BACKLOG_ADVICE}")
        return [Swap(departure, replace(departure, phase=Phase.SEALED))]
    if isinstance(reply, Proof) and departure.phase is Phase.SEALED and _settles(reply, sighting):
        decided = replace(departure, phase=Phase.COPYING, sealed_s=waited_s)
        if not departure.is_rehearsal:
            handover = Handover(departure.target, sighting.heads, keys.grant)
            decided = replace(decided, phase=Phase.HANDED_OVER, handover=handover)
        return [Swap(departure, decided)]
    return []


def on_waiting(departure: Departure, waited_s: float) -> list[Swap[Departure]]:
    """Give up an attempt whose phase has lasted too long. Doing so early would also be safe."""
    longest_seal_s = LONG_SEAL_PATIENCE_S if departure.may_pause_long is True else SEAL_PATIENCE_S
    if departure.phase is Phase.READYING and waited_s > READYING_PATIENCE_S:
        return _give_up(departure, "The clusters did not become ready.")
    if departure.phase is Phase.SEALED and waited_s > longest_seal_s:
        return _give_up(departure, "The new cluster did not prove its copy in time.")
    return []


def _give_up(departure: Departure, failure: str) -> list[Swap[Departure]]:
    return [Swap(departure, replace(departure, phase=Phase.COPYING, failure=failure))]


def _answers(reply: Reply, departure: Departure) -> bool:
    return (reply.target, reply.attempt) == (departure.target, departure.attempt)


def _settles(proof: Proof, sighting: Sighting) -> bool:
    return sighting.is_quiet and proof.heads == sighting.heads


# The new cluster.


def on_request(
    arrival: Arrival, request: Request, held: Heads | None
) -> list[Swap[Arrival] | Reply]:
    """`held` is what this cluster has made durable and verified, or None if it is not close."""
    if request.target != arrival.target or arrival.handover is not None:
        return []
    if isinstance(request, Handover):
        return [Swap(arrival, replace(arrival, handover=request))]
    if isinstance(request, Prepare) and request.attempt > arrival.attempt:
        informed = replace(arrival, attempt=request.attempt, locked_key=request.locked_key)
        return [Swap(arrival, informed)]
    if held is None or request.attempt != arrival.attempt:
        return []
    if isinstance(request, Prepare):
        return [Ready(arrival.target, arrival.attempt)]
    if request.locked_key != arrival.locked_key:
        return []
    return [Proof(arrival.target, arrival.attempt, held)]
