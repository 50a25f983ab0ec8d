"""A node's part in endorsing its cluster's list of keys (`deployment.endorsements`).

Each storage node keeps a ballot in the log: its key, and its signature of what the log's roster
and ballots call for next. Whoever sees enough signatures stores the endorsement.
"""

import asyncio
import contextlib

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.endorsements import (
    ENDORSEMENTS_KEY,
    FROM_LEVEL,
    Claim,
    Endorsement,
    digest_trust,
    keep_endorsements,
)
from cairn.cluster.deployment.home import write_whole
from cairn.cluster.directory import decode, encode
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.recovery import quorum
from cairn.node.identity import has_joined_here
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span, single

MAX_KEPT = 200
"""Changes of electors. One who has missed more needs half of those that it knew."""
_BALLOTS = Span(b"n/ballot/", b"n/ballot0")


class Ballot(msgspec.Struct, frozen=True, array_like=True):
    generation: int
    """The node's."""
    key: bytes
    signature: bytes = b""


def next_endorsement(
    roster: Roster, ballots: dict[str, Ballot], last: Endorsement | None
) -> Endorsement | None:
    """What is due, with the signatures so far. `ballots` are those of the roster's nodes."""
    staying = [node.name for node in roster.storage() if not node.is_leaving]
    electors = sorted(ballots[name].key for name in staying if name in ballots)
    # Any nodes that can run the log must be enough, as those that are down need the next list.
    sure_to_run = quorum(len(staying)) - (len(staying) - len(electors))
    needed = max(1, min((len(staying) + 1) // 2, sure_to_run))
    claim = Claim(digest_trust(roster.trust), electors, needed)
    if not electors or (last.claim == claim if last else sure_to_run < 1):
        return None
    offered = [(each.key, each.signature) for each in ballots.values()]
    due = Endorsement((roster.version, last.order[1] + 1 if last else 0), claim, offered)
    signers = due.signers()
    return replace(due, signatures=[each for each in offered if each[0] in signers])


def is_decided(due: Endorsement, ballots: dict[str, Ballot], last: Endorsement | None) -> bool:
    """If too many electors' keys are lost, the proofs start afresh, for those who pair later."""
    if last is None:
        return True
    living = {each.key for each in ballots.values()}.intersection(last.claim.electors)
    return due.follows(last) or len(living) < last.claim.needed


class Elector:
    def __init__(self, access: Access, directory: NodeDirectory, node: NodeEntry) -> None:
        self._access, self._directory, self._node = access, directory, node
        self._settled_on: object = None
        self._stored: bytes | None = None

    async def step(self) -> None:
        access, log = self._access, self._access.log
        if access.level < FROM_LEVEL:
            return
        if self._settled_on != (access.charter.roster.version, *await log.glance([_BALLOTS])):
            await self._vote()
        await asyncio.to_thread(keep_endorsements, access.home, self._stored)

    async def _vote(self) -> None:
        log, node = self._access.log, self._node
        spans = [single(ROSTER_KEY), single(ENDORSEMENTS_KEY), _BALLOTS]
        rosters, endorsements, rows = await log.read(spans)
        if not rosters:
            return
        roster = decode(rosters[0][1], type=Roster)
        self._stored = stored = endorsements[0][1] if endorsements else None
        kept = decode(stored, type=list[Endorsement]) if stored else []
        found = {key: decode(value, type=Ballot) for key, value in rows}
        ballots = {
            each.name: ballot
            for each in roster.storage()
            if (ballot := found.get(_row_key(each.name))) and ballot.generation == each.generation
        }
        due = next_endorsement(roster, ballots, last := kept[-1] if kept else None)
        if (entry := roster.find(node.name)) and entry.is_storage:
            key, old = await asyncio.to_thread(self._key), ballots.get(node.name)
            own = Ballot(node.generation, key.public_key().public_bytes_raw())
            if due or old is None or old.key != own.key:
                own = replace(own, signature=key.sign(due.signed_text())) if due else own
                if own != old:
                    await log.commit([Change(rosters, [(_row_key(node.name), encode(own))])])
                    return
        if due is None:
            self._settled_on = roster.version, rows
        elif is_decided(due, ballots, last):
            guards = [*rosters, (ENDORSEMENTS_KEY, stored)]
            if len(kept) > 1 and _same_electors(*kept[-2:]):
                del kept[-1]  # Whatever follows it also follows the one before.
            row = ENDORSEMENTS_KEY, encode([*kept, due][-MAX_KEPT:])
            void = [(key, key + b"\0") for key in found.keys() - map(_row_key, ballots)]
            await log.commit([Change(guards, [row], void)])

    def _key(self) -> Ed25519PrivateKey:
        """One that is lost or damaged is drawn afresh, and the others then endorse that."""
        if not has_joined_here(self._directory, self._node):
            raise Unavailable("This node has yet to join")
        path = self._directory.path / "elector.key"
        with contextlib.suppress(OSError, ValueError):
            return Ed25519PrivateKey.from_private_bytes(path.read_bytes())
        key = Ed25519PrivateKey.generate()
        try:
            write_whole(path, key.private_bytes_raw())
        except OSError as error:
            raise Unavailable(f"{path} cannot be written") from error
        return key


def _same_electors(one: Endorsement, other: Endorsement) -> bool:
    return one.claim == replace(other.claim, keys=one.claim.keys)


def _row_key(name: str) -> bytes:
    return _BALLOTS.start + name.encode()
