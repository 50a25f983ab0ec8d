"""The ledgers that hold a shard's newest records, and bringing those records back into the log.

While the log names an ensemble for a shard, records beyond the shard's head may exist. One is
committed once `needed` of the ensemble's ledgers have it, which is a majority of the nodes.
With no ensemble named, the log's head is the shard's last record.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.deployment.roster import ROSTER_KEY, Roster
from cairn.cluster.ownership import directory
from cairn.cluster.ownership.directory import Head
from cairn.net.rpc.peers import Dialer, Server, remote
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks
from cairn.storage.ledger import Entry, Ledger, Receipt, Testimony
from cairn.storage.log import Change, Log, read_key, read_keys

RELEASE_INTERVAL_S = 1.0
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


@remote("cluster.boot_of")
async def boot_of(ledger: Ledger) -> str:
    if not ledger.is_offered():
        raise Unavailable("The ledger's node cannot start")
    return ledger.boot


@remote("cluster.append")
async def append(ledger: Ledger, boot: str, entries: list[Entry]) -> Receipt:
    return await ledger.append(boot, entries)


@remote("cluster.fence")
async def fence(ledger: Ledger, shard: int, epoch: int, after: int) -> Testimony:
    return ledger.fence(shard, epoch, after)


def serve_ledger(
    server: Server,
    ledger: Ledger,
    log: Log,
    tasks: Tasks,
    before_erasing: Callable[[], Awaitable[None]] | None = None,
) -> None:
    async def release() -> None:
        if ledger.is_empty or not ledger.is_offered():
            return
        # Heads only rise, so an old view of them is safe.
        (rows,) = await log.glance([directory.HEAD_SPAN])
        heads = {directory.shard_in(k): directory.decode(v, type=Head).sequence for k, v in rows}
        if before_erasing:
            await before_erasing()
        await ledger.release(heads)

    server.provide(ledger, boot_of, append, fence)
    tasks.repeat(release, RELEASE_INTERVAL_S)


def is_enough(ensemble: Ensemble, boots: Mapping[str, str]) -> bool:
    """Whether the ledgers that answered a fence, with these boots, hold every committed record.

    One that has not restarted has forgotten nothing, so it is enough that the rest are too few to
    have committed a record alone. One that has restarted proves nothing, as its disk may be old.
    But fewer than `needed` disks are old or lost, so once all have answered, a good one has.
    Either way, too few are left unfenced for the old owner to commit anything more.
    """
    doubtful = [node for node, boot in ensemble.members.items() if boots.get(node) != boot]
    unheard = [node for node in doubtful if node not in boots and ensemble.members[node] != LOST]
    lost = list(ensemble.members.values()).count(LOST)
    return len(doubtful) < ensemble.needed or (not unheard and lost < ensemble.needed)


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
    log: Log, dialer: Dialer, address_of: Callable[[str], str], index: int, tenure: bytes
) -> None:
    """For a new owner: fence an earlier one's ensemble, and put its records into the log."""
    keys = directory.ensemble_key(index), directory.head_key(index), ROSTER_KEY
    stored, stored_head, roster = await read_keys(log, *keys)
    if stored is None:
        return
    ensemble = directory.decode(stored, type=Ensemble)
    if roster is not None:
        nodes = {node.name for node in directory.decode(roster, type=Roster).storage()}
        ensemble = _without(ensemble, ensemble.members.keys() - nodes)
    head = directory.decode(stored_head, type=Head) if stored_head else Head()
    heard: dict[str, Testimony] = {}

    async def ask(node: str) -> None:
        if address := address_of(node):
            heard[node] = await dialer.call(address, fence, index, ensemble.epoch, head.sequence)

    tasks = Tasks()
    asking = {tasks.spawn(ask(node)) for node, boot in ensemble.members.items() if boot != LOST}
    try:
        while not is_enough(ensemble, {node: each.boot for node, each in heard.items()}):
            if not asking:
                missing = ", ".join(sorted(ensemble.members.keys() - heard.keys()))
                raise Unavailable(f"Shard {index} waits for the ledgers of {missing}")
            _, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
    finally:
        tasks.cancel()
    if not await dissolve(
        log, index, tenure, stored, stored_head, successors(head, heard.values())
    ):
        raise Unavailable(f"Shard {index} changed while it was recovered")


async def dissolve(
    log: Log, index: int, tenure: bytes, stored: bytes, head: bytes | None, entries: Sequence[Entry]
) -> bool:
    """Put the entries that follow the head into the log, and then drop the stored ensemble."""
    head_key, key = directory.head_key(index), directory.ensemble_key(index)
    guards: list[tuple[bytes, bytes | None]] = [
        (directory.tenure_key(index), tenure),
        (key, stored),
    ]
    for chunk in _chunks(entries):
        rows = [(directory.record_key(index, entry.sequence), entry.record) for entry in chunk]
        change = Change([*guards, (head_key, head)], [(head_key, head_at(chunk[-1])), *rows])
        if not await directory.commit_for_certain(log, change):
            return False
        head = head_at(chunk[-1])
    dropping = Change([*guards, (head_key, head)], delete=[(key, key + b"\0")])

    async def drop() -> bool:
        return (await log.commit([dropping]))[0] or await read_key(log, key) is None

    return await persist(drop, directory.RETRY_S)


async def write_off(log: Log, nodes: Collection[str]) -> None:
    """Let shards be recovered without these nodes' ledgers."""
    (rows,) = await log.read([directory.ENSEMBLE_SPAN])
    changes = []
    for key, stored in rows:
        changed = directory.encode(_without(directory.decode(stored, type=Ensemble), nodes))
        if changed != stored:
            changes.append(Change([(key, stored)], [(key, changed)]))
    if changes:
        await log.commit(changes)


async def read_ensembles(log: Log) -> dict[int, Ensemble]:
    (rows,) = await log.read([directory.ENSEMBLE_SPAN])
    return {directory.shard_in(key): directory.decode(row, type=Ensemble) for key, row in rows}


async def want_records_in_log(log: Log) -> None:
    """Have every owner dissolve its ensemble and commit to the log, for a minute or so.

    For those who copy the cluster, and need all shards' heads at one instant.
    """
    await log.commit([Change(put=[(directory.COPYING_KEY, secrets.token_bytes(8))])])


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
