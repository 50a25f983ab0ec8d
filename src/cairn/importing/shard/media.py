"""Storing imported uploads under their old IDs."""

from cairn.accounts.media.files import (
    FILES,
    ORIGINAL,
    PROTECTED,
    QUARANTINED,
    RESERVED,
    remove_medium,
)
from cairn.accounts.media.writing import Draft, abandon_draft, write_chunk
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.importing.shard.phase import require_importing


@operation("importing.begin_file", is_ordered=True)
def begin_file(shard: Shard, index: int, draft: Draft) -> bool:
    """False if the file is stored already. Any part that an earlier attempt left is dropped.

    The caller copies its protection and quarantine afterwards, as the latter refuses bytes.
    """
    require_importing(shard)
    abandon_draft(shard, index, draft.draft_id)
    QUARANTINED.delete(shard, draft.medium)
    PROTECTED.delete(shard, draft.medium)
    file = FILES.get(shard, draft.medium, ORIGINAL)
    if file is None or file.size < draft.size:  # The operator may have been fetching it still.
        remove_medium(shard, draft.medium)
        return True
    file.is_public = draft.file.is_public
    FILES.put(shard, draft.medium, ORIGINAL, value=file)
    return False


@command("importing.copy_chunk")
def copy_chunk(
    shard: Shard, index: int, draft: Draft, number: int, data: bytes, is_last: bool
) -> None:
    """The file keeps the date of its upload."""
    require_importing(shard)
    if file := write_chunk(shard, index, draft, number, data, is_last):
        file.used_ms = draft.file.used_ms
        FILES.put(shard, draft.medium, ORIGINAL, value=file)


@operation("importing.copy_protection")
def copy_protection(shard: Shard, index: int, medium: str) -> None:
    PROTECTED.put(shard, medium, value=True)


@operation("importing.copy_reservation")
def copy_reservation(shard: Shard, index: int, medium: str, user_id: str, until_ms: int) -> None:
    require_importing(shard)
    RESERVED.put(shard, medium, value=(user_id, until_ms))


@operation("importing.drop_upload")
def drop_upload(shard: Shard, index: int, medium: str, draft_id: str) -> None:
    abandon_draft(shard, index, draft_id)
    remove_medium(shard, medium)
    RESERVED.delete(shard, medium)
