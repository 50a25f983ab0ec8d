"""What supervisors ask each other about their members of etcd."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from enum import Enum
from typing import Protocol, TypeVar

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.roster import NodeEntry, Roster
from cairn.net.rpc.peers import remote
from cairn.node.etcd.recovery import Generation, Testimony
from cairn.node.set_aside import Declaration
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

T = TypeVar("T")

QUICK_ANSWER_S = 1.0


class Phase(Enum):
    OUTSIDE = "outside"
    STARTING = "starting"
    """A founding member of a generation that is not yet open."""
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
    generation: Generation | None = None
    """That of its member, if one is running."""
    is_founding: bool = False
    failure: str = ""
    """Why its last member did not start."""


class Ticket(msgspec.Struct, frozen=True):
    number: str
    """Good for one `begin`, and only for as long as the testimony is true."""
    testimony: Testimony
    declarations: list[Declaration]
    """Before format 6, they were kept by the nodes and not in the log."""


class Founding(msgspec.Struct, frozen=True):
    generation: Generation
    peers: dict[str, str]
    """Every member's name and peer address."""
    declarations: bytes | None
    """The row that names the nodes which were declared lost."""


class Admission(msgspec.Struct, frozen=True):
    member_id: int
    peers: dict[str, str]
    """Every member's name and peer address."""
    index: int
    """The learner must hold this much of the log before it asks to vote."""


class Peer(Protocol):
    async def standing(self) -> Standing: ...

    async def testimony(self) -> Testimony: ...

    async def end_member(self) -> Ticket: ...

    async def begin(self, ticket: str, founding: Founding) -> bool: ...


class Listener(Protocol):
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


@remote("etcd.end_member")
async def end_member(peer: Peer) -> Ticket:
    return await peer.end_member()


@remote("etcd.begin")
async def begin(peer: Peer, ticket: str, founding: Founding) -> bool:
    """Whether the ticket was good. The node may still have failed to start its member."""
    return await peer.begin(ticket, founding)


@remote("etcd.declare_lost")
async def declare_lost(listener: Listener, declarations: list[Declaration]) -> None:
    listener.declare_lost(declarations)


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


async def survey(access: Access) -> dict[str, Standing]:
    """Ask every storage node. If one has a newer roster, keep that and raise `Unavailable`."""
    nodes = access.charter.roster.storage()
    standings = await ask_each(nodes, lambda at: access.dialer.call(at, standing))
    for each in standings.values():
        if each.roster.version > access.charter.roster.version:
            await access.remember(each.roster, access.charter.budget_bytes)
            raise Unavailable("learning of changes to the cluster")
    return standings


async def learn_roster(access: Access) -> None:
    """For a directory that no running node keeps fresh. With etcd, it needs no working log."""
    with contextlib.suppress(Unavailable, OSError):  # The directory may be read-only.
        if access.charter.has_etcd:
            await survey(access)
        else:
            await asyncio.wait_for(access.catch_up(), QUICK_ANSWER_S)
            await access.remember(access.charter.roster, access.charter.budget_bytes)
