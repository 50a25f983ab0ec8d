"""Copying members' uploads, and what admins have quarantined."""

import asyncio
import hashlib
import re
from contextlib import suppress
from pathlib import Path

from cairn.accounts.media.files import (
    ORIGINAL,
    RESERVATION_LIFETIME_MS,
    charge_for,
    shard_of_medium,
)
from cairn.accounts.media.moderation import quarantine, quarantine_copies
from cairn.accounts.media.writing import Draft
from cairn.cluster.budget.pacing import Lane
from cairn.cluster.deployment.home import SetupError
from cairn.importing.shard.media import (
    begin_file,
    copy_chunk,
    copy_protection,
    copy_reservation,
    drop_upload,
)
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.writer import several_at_once
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import now_ms
from cairn.services.media.transfer import CHUNK_BYTES, described

UPLOADED_FILES = "local_media_repository WHERE url_cache IS NULL"
IS_PUBLIC = "(%(is_all_public)s OR NOT authenticated)"
QUARANTINE_KEYS = {
    "local_media_repository": "concat(sha256, ' /', media_id)",
    "remote_media_cache": "concat(sha256, ' ', media_origin, '/', media_id)",
}
_QUARANTINED = [
    f"SELECT {key} FROM {table} WHERE quarantined_by IS NOT NULL"
    for table, key in QUARANTINE_KEYS.items()
]
_MEDIA_ID = re.compile(r"[A-Za-z0-9_-]{5,255}")


def find_upload(config: SynapseConfig, media_id: str) -> Path | None:
    if _MEDIA_ID.fullmatch(media_id):
        for folder in config.media_folders:
            path = folder / "local_content" / media_id[:2] / media_id[2:4] / media_id[4:]
            if path.is_file():
                return path
    return None


def shard_of_upload(copier: Copier, media_id: str) -> int:
    name = copier.config.server_name
    return shard_of_medium(f"{name}/{media_id}", name, copier.writer.cluster.shard_count)


async def copy_upload(copier: Copier, media_id: str) -> None:
    config, writer = copier.config, copier.writer
    rows = await copier.database.rows(
        f"""SELECT media_type, upload_name, user_id, media_length, coalesce(created_ts, 0),
            {IS_PUBLIC}, quarantined_by IS NOT NULL, coalesce(sha256, ''), safe_from_quarantine
        FROM {UPLOADED_FILES} AND media_id = %(id)s""",
        id=media_id,
        is_all_public=config.serves_all_media,
    )
    medium, index = f"{config.server_name}/{media_id}", shard_of_upload(copier, media_id)
    if not rows:
        await writer.call(drop_upload, index, medium, media_id)
        return
    [(kind, name, user_id, length, created_ms, is_public, is_quarantined, digest, is_safe)] = rows
    # A file with no uploader would count as cached, and be evicted.
    file = described(kind, name, user_id or f"@:{config.server_name}")
    file.used_ms, file.is_public = created_ms, is_public
    if length is None:
        if (until_ms := created_ms + RESERVATION_LIFETIME_MS) > now_ms():
            await writer.write(copy_reservation, index, medium, file.uploader, until_ms)
    elif path := find_upload(config, media_id):
        with suppress(FileNotFoundError):  # A running Synapse deletes the file before its row.
            draft = Draft(media_id, medium, ORIGINAL, file, path.stat().st_size)
            if await writer.call(begin_file, index, draft):
                await _copy_bytes(copier, index, draft, path)
        if is_safe:
            await writer.write(copy_protection, index, medium)
        if is_quarantined:
            await copy_quarantine(copier, f"{digest} /{media_id}")


async def _copy_bytes(copier: Copier, index: int, draft: Draft, path: Path) -> None:
    digest, last = hashlib.sha256(), max(0, draft.size - 1) // CHUNK_BYTES
    with path.open("rb") as stream:
        for number in range(last + 1):
            digest.update(data := await asyncio.to_thread(stream.read, CHUNK_BYTES))
            draft.file.digest = digest.digest()
            await copier.writer.make_room(charge_for(len(data)), Lane.MEDIA)
            try:
                await copier.writer.cluster.call(
                    copy_chunk, index, draft, number, data, number == last
                )
            except MatrixError as refusal:
                raise SetupError(
                    f"{path} was refused: {refusal.message}. "
                    "Raise the budget or shares.uploads, and run this command again."
                ) from refusal


async def copy_quarantine(copier: Copier, subject: str) -> None:
    """The subject is one of `QUARANTINE_KEYS`. Its quarantine may have been lifted."""
    writer, database, name = copier.writer, copier.database, copier.config.server_name
    digest, _, medium = subject.partition(" ")
    origin, _, media_id = medium.partition("/")
    table = "remote_media_cache WHERE media_origin = %(origin)s" if origin else UPLOADED_FILES
    query = f"SELECT quarantined_by FROM {table} AND media_id = %(id)s"
    is_on = await database.value(query, origin=origin, id=media_id) is not None
    medium = f"{origin or name}/{media_id}"
    index = shard_of_medium(medium, name, writer.cluster.shard_count)
    file = await writer.write(quarantine, index, medium, is_on)
    digests = {medium: file.digest if file else bytes.fromhex(digest)}
    await several_at_once(
        range(writer.cluster.shard_count),
        lambda each: writer.call(quarantine_copies, each, digests, is_on),
    )


MEDIA_PARTS = (
    CopyPart("uploads", f"SELECT media_id FROM {UPLOADED_FILES}", copy_upload),
    CopyPart("quarantined files", " UNION ".join(_QUARANTINED), copy_quarantine),
)
