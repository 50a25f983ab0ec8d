"""Proving that a stopped server of one node has never signed an event.

Format 5 recorded the digest of a `signing.key` that it could not read, and so refuses the mended
file. Such a server has no room, and a server with no room loses nothing by another key.
"""

import shutil
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing

from cairn.accounts.memberships import MEMBERSHIPS
from cairn.backup.scratch import scratch_folder
from cairn.cluster import directory
from cairn.cluster.commit.records import decode_record, decode_segment
from cairn.cluster.commit.replica import RECORDS_PER_READ
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.home import Charter
from cairn.node.directories import NodeDirectory
from cairn.rooms.store.schema import ROOM_PREFIXES
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Log, single
from cairn.storage.logs.embedded import FILE_NAME, DamagedLog, EmbeddedLog
from cairn.storage.vault import BlobMissing, Vault
from cairn.storage.vault.fragment_files import FragmentFiles
from cairn.storage.vault.striped import StripedVault

_SIGNS_OF_USE = ROOM_PREFIXES.prefix, MEMBERSHIPS.table.prefix


async def has_never_signed(charter: Charter, node: NodeDirectory) -> bool:
    """False in any doubt. It reads a copy of the log, which the old release may need again."""
    if charter.has_etcd or not (node.log / FILE_NAME).exists():
        return False
    try:
        with scratch_folder(None) as scratch:
            log = EmbeddedLog(shutil.copytree(node.log, scratch / "log"), allowances(charter).log)
            try:
                return not await _has_room(log, node, charter.shard_count)
            finally:
                await log.close()
    except (OSError, DamagedLog, BlobMissing, Unavailable):
        return False


async def _has_room(log: Log, node: NodeDirectory, shard_count: int) -> bool:
    with (
        closing(FragmentFiles(node.vault)) as files,
        closing(StripedVault(lambda: [node.path.name], lambda _: files)) as vault,
    ):
        for index in range(shard_count):
            async with aclosing(_records(log, vault, index)) as records:
                async for record in records:
                    if any(key.startswith(_SIGNS_OF_USE) for key in decode_record(record)):
                        return True
    return False


async def _records(log: Log, vault: Vault, index: int) -> AsyncGenerator[bytes, None]:
    """All that the shard is made of. An engine will not do, as it can lag."""
    manifest = directory.parse_manifest(
        (await log.read([single(directory.manifest_key(index))]))[0]
    )
    for blob in manifest.snapshot:
        yield await vault.read(blob)
    for segment in manifest.segments:
        for record in decode_segment(await vault.read(segment.blob)):
            yield record
    last = manifest.trimmed
    while rows := (await log.read([directory.records_after(index, last, RECORDS_PER_READ)]))[0]:
        for _, record in rows:
            yield record
        last = directory.sequence_of(rows[-1][0])
