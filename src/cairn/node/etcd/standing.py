"""What supervisors ask each other about their members of etcd."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from enum import Enum
from typing import Protocol, TypeVar

import msgspec

from cairn.cluster.deployment.roster import NodeEntry, Roster
from cairn.net.rpc.peers import remote
from cairn.node.etcd.recovery import Plan, Testimony
from cairn.node.set_aside import Declaration
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

T = TypeVar("T")

QUICK_ANSWER_S = 1.0


class Phase(Enum):
    OUTSIDE = "outside"
    STARTING = "starting"
    """Running from a suspect disk, under a plan."""
    LEARNING = "learning"
    VOTING = "voting"


class Standing(msgspec.Struct, frozen=True):
    phase: Phase
    has_leader: bool
    is_leader: bool
    roster: Roster
    release: str = ""
    """The version of its etcd, if that is running."""
    database_bytes: int = 0
    is_stalled: bool = False
    """It is a learner that has long received nothing."""


class Admission(msgspec.Struct, frozen=True):
    member_id: int
    peers: dict[str, str]
    """Every member's name and peer address."""
    index: int
    """The learner must hold this much of the log before it asks to vote."""


class Peer(Protocol):
    async def standing(self) -> Standing: ...

    async def testimony(self) -> Testimony: ...

    async def endorse(self, plan: Plan, seconds: float) -> bool: ...

    async def note_idle_seats(self) -> None: ...

    def declare_lost(self, declarations: list[Declaration]) -> None: ...


class Sponsor(Protocol):
    async def admit(self, node: NodeEntry, run_id: str) -> Admission: ...

    async def promote(self, member_id: int) -> None: ...


@remote("etcd.standing")
async def standing(peer: Peer) -> Standing:
    return await peer.standing()


@remote("etcd.testimony")
async def testimony(peer: Peer) -> Testimony:
    return await peer.testimony()


@remote("etcd.endorse")
async def endorse(peer: Peer, plan: Plan, seconds: float) -> bool:
    """Promise to back no other plan for this long. Two plans together could be unsafe."""
    return await peer.endorse(plan, seconds)


@remote("etcd.note_idle_seats")
async def note_idle_seats(peer: Peer) -> None:
    await peer.note_idle_seats()


@remote("etcd.declare_lost")
async def declare_lost(peer: Peer, declarations: list[Declaration]) -> None:
    peer.declare_lost(declarations)


@remote("etcd.admit")
async def admit(sponsor: Sponsor, node: NodeEntry, run_id: str) -> Admission:
    return await sponsor.admit(node, run_id)


@remote("etcd.promote")
async def promote(sponsor: Sponsor, member_id: int) -> None:
    await sponsor.promote(member_id)


async def ask_each(
    nodes: Iterable[NodeEntry],
    question: Callable[[str], Awaitable[T]],
    timeout_s: float = QUICK_ANSWER_S,
) -> dict[str, T]:
    """The answers that came in time, by node. `question` takes a supervisor's address."""
    answers: dict[str, T] = {}

    async def ask(node: NodeEntry) -> None:
        try:
            async with asyncio.timeout(timeout_s):
                answers[node.name] = await question(node.address())
        except (Unavailable, MatrixError, TimeoutError):
            pass  # A node that fails has logged why, and must not end the others' round.

    await asyncio.gather(*map(ask, nodes))
    return answers
