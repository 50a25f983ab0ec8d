"""Deleting uploads: by age if `media.max_age` is set, or all of one user's."""

from cairn.accounts.media.avatars import await_marks, is_avatar
from cairn.accounts.media.files import FILES, ORIGINAL, QUARANTINED, UPLOADS, remove_medium
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.budget import classes
from cairn.cluster.budget.reservations import deletes, holders
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of


@deletes(classes.UPLOADS)
def delete_uploads(shard: Shard, user_id: str, before_ms: int) -> None:
    """Avatars stay, and so does what is quarantined, which may be evidence."""
    await_marks(shard)
    for key, _ in UPLOADS.under(shard, user_id):
        [medium] = parts_of(key, str)
        file = FILES.get(shard, medium, ORIGINAL)
        is_spared = is_avatar(shard, medium) or QUARANTINED.get(shard, medium)
        if file and file.used_ms < before_ms and not is_spared:
            remove_medium(shard, medium)
        shard.pause()


@job(3600.0)
def expire_uploads(shard: Shard) -> None:
    if max_age := shard.settings.of(MediaSettings).max_age:
        with shard.in_background():
            for user_id in holders(shard, classes.UPLOADS):
                delete_uploads(shard, user_id, aged_ms(shard) - int(max_age * 1000))
