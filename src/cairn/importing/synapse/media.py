"""Copying members' uploads, and what admins have quarantined."""

import asyncio
import hashlib
import re
from pathlib import Path

from cairn.accounts.media.files import (
    ORIGINAL,
    RESERVATION_LIFETIME_MS,
    charge_for,
    shard_of_medium,
)
from cairn.accounts.media.moderation import quarantine, quarantine_content
from cairn.accounts.media.writing import Draft
from cairn.cluster.budget.pacing import Lane
from cairn.cluster.deployment.home import SetupError
from cairn.importing.shard.media import begin_file, copy_chunk, copy_reservation
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import now_ms
from cairn.services.media.transfer import CHUNK_BYTES, described

UPLOADED_FILES = "local_media_repository WHERE url_cache IS NULL"
_MEDIA_ID = re.compile(r"[A-Za-z0-9_-]{5,255}")


def find_upload(config: SynapseConfig, media_id: str) -> Path | None:
    if _MEDIA_ID.fullmatch(media_id):
        for folder in config.media_folders:
            path = folder / "local_content" / media_id[:2] / media_id[2:4] / media_id[4:]
            if path.is_file():
                return path
    return None


async def _copy_upload(copier: Copier, media_id: str) -> None:
    config, writer = copier.config, copier.writer
    [(kind, name, user_id, length, created_ms, is_public)] = await copier.database.rows(
        f"""SELECT media_type, upload_name, user_id, media_length, coalesce(created_ts, 0),
            NOT authenticated FROM {UPLOADED_FILES} AND media_id = %(id)s""",
        id=media_id,
    )
    medium = f"{config.server_name}/{media_id}"
    index = shard_of_medium(medium, config.server_name, writer.cluster.shard_count)
    # A file with no uploader would count as cached, and be evicted.
    file = described(kind, name, user_id or f"@:{config.server_name}")
    file.used_ms, file.is_public = created_ms, is_public
    if length is None:
        if (until_ms := created_ms + RESERVATION_LIFETIME_MS) > now_ms():
            await writer.write(copy_reservation, index, medium, file.uploader, until_ms)
    elif path := find_upload(config, media_id):
        draft = Draft(media_id, medium, ORIGINAL, file, path.stat().st_size)
        if await writer.cluster.call(begin_file, index, draft):
            await _copy_bytes(copier, index, draft, path)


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


async def _copy_quarantine(copier: Copier, subject: str) -> None:
    cluster, name = copier.writer.cluster, copier.config.server_name
    digest, _, medium = subject.partition(" ")
    medium = name + medium if medium.startswith("/") else medium
    index = shard_of_medium(medium, name, cluster.shard_count)
    file = await copier.writer.write(quarantine, index, medium, True)
    if content := file.digest if file else bytes.fromhex(digest):
        await cluster.call_all(quarantine_content, [content], True)


MEDIA_PARTS = (
    CopyPart("uploads", f"SELECT media_id FROM {UPLOADED_FILES}", _copy_upload),
    CopyPart(
        "quarantined files",
        f"""SELECT concat(sha256, ' /', media_id) FROM {UPLOADED_FILES}
        AND quarantined_by IS NOT NULL
        UNION SELECT concat(sha256, ' ', media_origin, '/', media_id) FROM remote_media_cache
        WHERE quarantined_by IS NOT NULL""",
        _copy_quarantine,
    ),
)
