"""The ledgers that hold a shard's newest records, and bringing those records back into the log.

While the log names an ensemble for a shard, records beyond the shard's head may exist. One is
committed once `needed` of the ensemble's ledgers have it, which is a majority of the nodes.
With no ensemble named, the log's head is the shard's last record.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.commit.ledger_service import NO_LEDGER, fence
from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.directory import Head
from cairn.cluster.roster import ROSTER_KEY, Roster
from cairn.net.rpc.peers import Dialer, remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks
from cairn.storage.engine import Row
from cairn.storage.ledger import Entry, Testimony
from cairn.storage.log import Change, Log, read_key, read_keys
from cairn.storage.vault.placement import spares

RELEASE_INTERVAL_S = 1.0
RELAY_AFTER_S = 0.25
"""How long a living ledger may be silent before one more node is asked to pass the fence on."""
CHUNK_BYTES, CHUNK_RECORDS = 512 << 10, 1024
LOST = ""
"""In place of the boot of a member whose node the operator has declared lost."""


class Ensemble(msgspec.Struct, array_like=True, frozen=True):
    epoch: int
    serial: int
    """Counts the changes in an epoch, so that a delayed one cannot apply twice."""
    needed: int
    members: dict[str, str]
    """The boot of each node's ledger."""


@dataclass(frozen=True, slots=True)
class Ledgers:
    """A process's way to the nodes' ledgers."""

    dialer: Dialer
    address_of: Callable[[str], str]

    async def fence(self, node: str, shard: int, epoch: int, after: int) -> Testimony:
        if not (address := self.address_of(node)):
            raise Unavailable(f"{node} is not a node of the cluster")
        return await self.dialer.call(address, fence, shard, epoch, after)


@remote("cluster.relay_fence")
async def relay_fence(ledgers: Ledgers, node: str, shard: int, epoch: int, after: int) -> Testimony:
    """For a new owner whose own link to the node is cut."""
    return await ledgers.fence(node, shard, epoch, after)


async def read_heads(log: Log) -> dict[int, int]:
    """By shard, the last record that ledgers may forget. Heads only rise, so old ones are safe."""
    (rows,) = await log.glance([directory.HEAD_SPAN])
    return {directory.shard_in(k): directory.decode(v, type=Head).sequence for k, v in rows}


def is_enough(ensemble: Ensemble, boots: Mapping[str, str], most_bad_disks: int) -> bool:
    """Whether the ledgers that answered a fence, with these boots, hold every committed record.

    A ledger that has not restarted has forgotten nothing. One that has restarted may have an old
    disk, but at most a minority of the nodes does. So it is enough that the silent ledgers and the
    possibly old ones are too few to have committed a record alone. A ledger that was declared lost
    is one of that minority. Either way, too few are left unfenced for the old owner to commit more.
    """
    members = ensemble.members
    silent = [node for node in members if node not in boots]
    restarted = [node for node in members if boots.get(node, members[node]) != members[node]]
    is_awaited = any(members[node] != LOST for node in silent)
    old = min(len(restarted), most_bad_disks) if is_awaited else 0
    return len(silent) + old < ensemble.needed


def successors(head: Head, testimonies: Iterable[Testimony]) -> list[Entry]:
    """The longest run of entries that follows the head. It may end in some never acknowledged."""
    offered: dict[int, list[Entry]] = {}
    for testimony in testimonies:
        for entry in testimony.entries:
            offered.setdefault(entry.sequence, []).append(entry)
    run: list[Entry] = []
    digest = head.digest
    while True:
        candidates = offered.get(head.sequence + len(run) + 1, [])
        fitting = [each for each in candidates if extend_digest(digest, each.record) == each.digest]
        if not fitting:
            return run
        run.append(fitting[0])
        digest = fitting[0].digest


def head_at(entry: Entry) -> bytes:
    return directory.encode(Head(entry.epoch, entry.sequence, entry.digest))


async def recover(
    log: Log, ledgers: Ledgers, index: int, tenure: bytes, living: Callable[[], set[str]] = set
) -> None:
    """For a new owner: fence an earlier one's ensemble, and put its records into the log.

    `living` gives the nodes that have heartbeats. All of their ledgers are heard, since a machine
    that was rolled back with its memory keeps its boot, and would pass for one that forgot nothing.
    """
    keys = directory.ensemble_key(index), directory.head_key(index), ROSTER_KEY
    stored, stored_head, roster = await read_keys(log, *keys)
    if stored is None:
        return
    ensemble = directory.decode(stored, type=Ensemble)
    most_bad_disks = ensemble.needed - 1
    if roster is not None:
        nodes = {node.name for node in directory.decode(roster, type=Roster).storage()}
        ensemble = _without(ensemble, ensemble.members.keys() - nodes)
        most_bad_disks = spares(len(nodes))
    head = directory.decode(stored_head, type=Head) if stored_head else Head()
    heard = await _hear(ledgers, ensemble, index, head, most_bad_disks, living)
    if not await dissolve(log, index, tenure, stored, stored_head, successors(head, heard)):
        raise Unavailable(f"Shard {index} changed while it was recovered")


async def _hear(
    ledgers: Ledgers,
    ensemble: Ensemble,
    index: int,
    head: Head,
    most_bad_disks: int,
    living: Callable[[], set[str]],
) -> list[Testimony]:
    """Fence the ensemble, and return once enough of its ledgers, and all living ones, answered."""
    question = index, ensemble.epoch, head.sequence
    members = [node for node, boot in ensemble.members.items() if boot != LOST]
    heard: dict[str, Testimony] = {}
    relays: dict[str, set[str]] = {node: set() for node in members}
    down: set[str] = set()

    async def note(node: str, answer: Awaitable[Testimony]) -> None:
        try:
            heard[node] = await answer
        except MatrixError as refusal:
            if refusal.errcode == NO_LEDGER:
                down.add(node)

    async def ask(node: str) -> None:
        await note(node, ledgers.fence(node, *question))

    async def ask_through(relay: str, node: str) -> None:
        address = ledgers.address_of(relay)
        await note(node, ledgers.dialer.call(address, relay_fence, node, *question))

    def unheard_living() -> list[str]:
        return sorted(living().intersection(members) - heard.keys() - down)

    def has_enough() -> bool:
        boots = {node: each.boot for node, each in heard.items()}
        return is_enough(ensemble, boots, most_bad_disks) and not unheard_living()

    tasks, is_quiet = Tasks(), False
    asking = {tasks.spawn(ask(node)) for node in members}
    try:
        while not has_enough():
            for node in unheard_living() if is_quiet or not asking else ():
                if relay := min(heard.keys() - relays[node], default=None):
                    relays[node].add(relay)
                    asking.add(tasks.spawn(ask_through(relay, node)))
            if not asking:
                missing = ", ".join(sorted(ensemble.members.keys() - heard.keys()))
                raise Unavailable(f"Shard {index} waits for the ledgers of {missing}")
            ended, asking = await asyncio.wait(
                asking, timeout=RELAY_AFTER_S, return_when=asyncio.FIRST_COMPLETED
            )
            is_quiet = not ended
    finally:
        tasks.cancel()
    return list(heard.values())


async def extend_log(
    log: Log, index: int, tenure: bytes, stored: bytes, head: bytes | None, entries: Sequence[Entry]
) -> bool:
    """Put the entries that follow the head into the log, beside the stored ensemble."""
    for chunk in _chunks(entries):
        guards, head = _guards(index, tenure, stored, head), head_at(chunk[-1])
        rows = [(directory.record_key(index, entry.sequence), entry.record) for entry in chunk]
        change = Change(guards, [(directory.head_key(index), head), *rows])
        if not await directory.commit_for_certain(log, change):
            return False
    return True


async def dissolve(
    log: Log, index: int, tenure: bytes, stored: bytes, head: bytes | None, entries: Sequence[Entry]
) -> bool:
    """Put the entries that follow the head into the log, and then drop the stored ensemble."""
    if not await extend_log(log, index, tenure, stored, head, entries):
        return False
    key, head = directory.ensemble_key(index), head_at(entries[-1]) if entries else head
    dropping = Change(_guards(index, tenure, stored, head), delete=[(key, key + b"\0")])

    async def drop() -> bool:
        return (await log.commit([dropping]))[0] or await read_key(log, key) is None

    return await persist(drop, directory.RETRY_S)


async def write_off(log: Log, nodes: Collection[str]) -> None:
    """Let shards be recovered without these nodes' ledgers."""
    (rows,) = await log.read([directory.ENSEMBLE_SPAN])
    stored = dict(rows)
    if changed := written_off(rows, nodes):
        await log.commit([Change([(key, stored[key])], [(key, value)]) for key, value in changed])


def written_off(rows: Iterable[Row], nodes: Collection[str]) -> list[Row]:
    """Those of the log's rows that `write_off` would change, with their new values."""
    span = directory.ENSEMBLE_SPAN
    found = {k: directory.decode(v, type=Ensemble) for k, v in rows if span.start <= k < span.end}
    changed = {key: _without(ensemble, nodes) for key, ensemble in found.items()}
    return [(key, directory.encode(each)) for key, each in changed.items() if each != found[key]]


async def read_ensembles(log: Log) -> dict[int, Ensemble]:
    (rows,) = await log.read([directory.ENSEMBLE_SPAN])
    return {directory.shard_in(key): directory.decode(row, type=Ensemble) for key, row in rows}


async def want_records_in_log(log: Log) -> None:
    """Have every owner dissolve its ensemble and commit to the log, for a minute or so.

    For those who copy the cluster, and need all shards' heads at one instant.
    """
    await log.commit([Change(put=[(directory.COPYING_KEY, secrets.token_bytes(8))])])


def _guards(
    index: int, tenure: bytes, ensemble: bytes, head: bytes | None
) -> list[tuple[bytes, bytes | None]]:
    return [
        (directory.tenure_key(index), tenure),
        (directory.ensemble_key(index), ensemble),
        (directory.head_key(index), head),
    ]


def _without(ensemble: Ensemble, lost: Collection[str]) -> Ensemble:
    members = {node: LOST if node in lost else boot for node, boot in ensemble.members.items()}
    return replace(ensemble, members=members)


def _chunks(entries: Sequence[Entry]) -> list[list[Entry]]:
    chunks: list[list[Entry]] = []
    size = 0
    for entry in entries:
        if not chunks or size > CHUNK_BYTES or len(chunks[-1]) == CHUNK_RECORDS:
            chunks.append([])
            size = 0
        chunks[-1].append(entry)
        size += len(entry.record)
    return chunks
