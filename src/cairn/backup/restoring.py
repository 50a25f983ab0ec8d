"""Restoring a backup into a standby cluster, which stays sealed until the last write.

It arrives as a move does, with the backup in place of the old cluster. An interrupted restore can
simply be run again.
"""

from pathlib import Path

from humanfriendly import format_size
from msgspec.structs import replace

from cairn.backup.blob_files import BlobFiles
from cairn.backup.files import Damaged
from cairn.backup.fitting import explaining_full_disks, refuse_small_disks, restored_entitlement
from cairn.backup.points import Point, ShardCopy
from cairn.backup.shards import Tell, add_segment, for_each, log_rows, patiently, rebuild
from cairn.backup.store import Store
from cairn.cluster import directory
from cairn.cluster.commit.records import encode_record
from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import Head, Tenure
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.cluster.restores import Restore, restore_writes
from cairn.federation.own_keys import after_restore, parse_rotations
from cairn.move import custody, pairing
from cairn.move.cutover import Handover, Refused, Swap
from cairn.move.state import ARRIVING, carry_out, read_standing
from cairn.protocol.signing import SigningKey
from cairn.runtime import clock
from cairn.storage.errors import UnknownFormat
from cairn.storage.log import Change, read_key
from cairn.storage.vault import BlobMissing

DATED_TOKENS_FORMAT = 5


def require_known_format(store: Store, wanted: str | None) -> None:
    """The refusal names the backup from before an upgrade was finalized, which is the way back."""
    point = store.choose(wanted)
    if point.data_format <= NEWEST_LEVEL:
        return
    refusal = UnknownFormat(f"The backup {point.name}", point.data_format, NEWEST_LEVEL)
    if older := [each.name for each in store.sound_points() if each.data_format <= NEWEST_LEVEL]:
        way_back = f"--at {older[-1]} --old-credentials"
        raise SetupError(f"{refusal} To go back to before the upgrade, give {way_back}")
    raise refusal


async def check_backup(point: Point, files: BlobFiles, scratch: Path | None, tell: Tell) -> None:
    """Raises `Damaged` unless every shard opens and every blob matches its checksum."""
    tell("Checking the files")
    try:
        await for_each(point.saved_blobs(), files.audit)
    except BlobMissing as error:
        raise Damaged(f"The backup is incomplete: {error} is missing.") from error
    if await rebuild(point.shards, files, scratch, tell) != point.shards:
        raise Damaged("The backup's shards name other blobs than it lists.")


async def finish_if_restored(access: Access, point: Point) -> bool:
    """Whether an earlier attempt got as far as lifting the seal."""
    terms = await patiently(lambda: pairing.stored_terms(access.log))
    arrival = (await patiently(lambda: read_standing(access.log))).arrival
    if not terms or terms.cluster_id != _source_of(point) or not arrival or arrival.is_sealed:
        return False
    custody.install(access.home, arrival)
    return True


async def has_served(access: Access) -> bool:
    """Whether any shard has had an owner, so that the data may no longer be the backup's."""

    async def check() -> bool:
        if terms := await pairing.stored_terms(access.log):
            for index in range(terms.shard_count):
                stored = await read_key(access.log, directory.tenure_key(index))
                if stored and directory.decode(stored, type=Tenure).epoch > terms.first_epoch:
                    return True
        return False

    return await patiently(check)


async def restore_backup(
    access: Access,
    point: Point,
    files: BlobFiles,
    tell: Tell,
    budget_bytes: int | None,
    keeps_sessions: bool,
) -> Restore:
    restored_ms = max(clock.now_ms(), point.instant_ms + 1)
    restore = Restore(
        point.instant_ms,
        restored_ms,
        has_dated_tokens=point.data_format >= DATED_TOKENS_FORMAT,
        ends_sessions=not keeps_sessions,
        closes_registration=True,
    )
    await patiently(lambda: read_standing(access.log))  # The nodes may be starting.
    await patiently(access.catch_up)
    await refuse_small_disks(access, point)
    size = pairing.Size(point.archived_bytes(), point.catalogued_bytes())
    try:
        terms = _terms(point, restore, max(point.data_format, access.level))
        await patiently(lambda: pairing.accept(access, terms, size, budget_bytes))
    except Refused as refusal:
        raise SetupError(str(refusal)) from refusal
    await patiently(lambda: pairing.adopt_terms(access))
    total = format_size(size.archived_bytes + size.blob_bytes)
    heads = []
    async with explaining_full_disks(access, point):
        for index in range(len(point.shards)):
            tell(f"Restoring {total}: {index * 10 // len(point.shards) * 10}%")
            heads.append(await _restore_shard(access, point, index, files, restore))
    # The governor sets the shares aside again, if this budget holds them without a cut.
    undivide = Change(delete=[(directory.DIVIDED_KEY, directory.DIVIDED_KEY + b"\0")])
    room = await patiently(lambda: restored_entitlement(access, point))
    await patiently(lambda: access.log.commit([undivide, Change(put=[room.row()])]))
    await _activate(access, point, heads)
    return restore


def _source_of(point: Point) -> str:
    return f"{point.cluster_id} at {point.name}"


def _terms(point: Point, restore: Restore, level: int) -> pairing.Terms:
    """The server may have gone on to any epoch after the backup, but not as fast as the clock."""
    block = max(restore.restored_ms // 1000, point.last_epoch // pairing.EPOCHS_PER_CLUSTER + 1)
    return pairing.Terms(
        format=level,
        cluster_id=_source_of(point),
        server_name=point.server_name,
        shard_count=len(point.shards),
        first_epoch=block * pairing.EPOCHS_PER_CLUSTER,
        addresses=[],
        bytes_per_s=0,
    )


async def _restore_shard(
    access: Access, point: Point, index: int, files: BlobFiles, restore: Restore
) -> Head:
    vault, copy = access.vault, point.shards[index]

    async def put(name: str) -> None:
        data = await files.read(name)
        await patiently(lambda: vault.put(name, data))
        if await patiently(lambda: vault.read(name)) != data:
            raise RuntimeError(f"Blob {name} reads back differently")

    await for_each(copy.blobs().difference(point.lost), put)
    record = encode_record(restore_writes(restore))
    head = Head(copy.head.epoch, copy.head.sequence + 1, extend_digest(copy.head.digest, record))
    manifest = await patiently(lambda: add_segment(vault, index, copy.manifest, [record], head))
    change = Change([(directory.SEAL_KEY, ARRIVING)], log_rows(index, ShardCopy(head, manifest)))
    if not (await patiently(lambda: access.log.commit([change])))[0]:
        raise SetupError("Another restore into this cluster has finished first.")
    return head


async def _activate(access: Access, point: Point, heads: list[Head]) -> None:
    """Lift the seal. The key goes through the log, locked, so that every machine gets it."""
    home, log, target = access.home, access.log, access.charter.cluster_id
    first = SigningKey.from_text(point.server_name, point.signing_key.decode())
    earlier = parse_rotations(point.rotations)
    rotations = directory.encode(after_restore(first, earlier, clock.now_ms()))
    keys = custody.lock_key(point.signing_key, point.server_name, target, rotations)
    handover = Handover(target, tuple((head.sequence, head.digest) for head in heads), keys.grant)
    rows = [(directory.ROTATIONS_KEY, rotations)]

    async def lift_seal() -> None:
        while (arrival := (await read_standing(log)).arrival) is not None and arrival.is_sealed:
            locked_key = custody.lock_for_log(home, keys.locked_key)
            active = replace(arrival, locked_key=locked_key, handover=handover)
            await carry_out(log, Swap(arrival, active), rows)
        if arrival is not None:
            custody.install(home, arrival)

    await patiently(lift_seal)
