"""What history's room depends on, and the record of the room that it is entitled to.

That room shrinks only by consent. To consent is to put the new terms on record, in the commit that
makes the change. After any other change, history keeps the room that it had (`services.budget`).
"""

from hashlib import sha256

from msgspec import Struct

from cairn.cluster.directory import BUDGET_KEY, DIVIDED_KEY, ROOM_KEY, SHARES_KEY, decode, encode
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Log, read_keys

RECKONING = 1
"""Raise it in a release that finds less room under the same terms, or charges more for a byte."""

Guards = list[tuple[bytes, bytes | None]]


class Terms(Struct, frozen=True):
    budget_bytes: int
    nodes: list[NodeEntry]
    """Those that stay."""
    is_divided: bool
    shares: dict[str, float]
    reckoning: int = RECKONING

    def digest(self) -> str:
        return sha256(encode(self)).hexdigest()[:16]

    def storage_count(self) -> int:
        return sum(node.is_storage for node in self.nodes)


class Entitlement(Struct, frozen=True):
    terms: Terms | None = None
    """None if history was stored under unknown terms: by an old release, or in another cluster."""
    kept_room: int = 0
    """In bytes on disk, if that is more than these terms give."""
    is_guessed: bool = False
    """From before format 7, when rooms were weighed by guess. Measured, they may excuse less."""
    charged: int = 0
    """What it gives up under these terms, for a lasting surplus. See `services.budget.surplus`."""

    def row(self) -> Row:
        return ROOM_KEY, encode(self)


def staying_nodes(roster: Roster) -> list[NodeEntry]:
    return [node for node in roster.nodes if not node.is_leaving]


async def read_terms(log: Log) -> tuple[Terms, Guards]:
    """With guards that hold until the terms or the entitlement change."""
    keys = BUDGET_KEY, ROSTER_KEY, DIVIDED_KEY, SHARES_KEY, ROOM_KEY
    budget, roster, divided, shares, _ = values = await read_keys(log, *keys)
    if not (budget and roster):
        raise Unavailable("The cluster is still starting")
    terms = Terms(
        budget_bytes=int(budget),
        nodes=staying_nodes(decode(roster, type=Roster)),
        is_divided=divided is not None,
        shares=decode(shares, type=dict[str, float]) if shares else {},
    )
    return terms, list(zip(keys, values, strict=True))
