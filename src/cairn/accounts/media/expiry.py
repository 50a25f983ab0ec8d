"""Deleting uploads: by age if `media.max_age` is set, or all of one user's."""

import msgspec

from cairn.accounts.media.files import FILES, ORIGINAL, QUARANTINED, UPLOADS, remove_medium
from cairn.accounts.media.settings import MediaSettings
from cairn.accounts.profiles import read_profile
from cairn.cluster.budget import classes
from cairn.cluster.budget.reservations import deletes, holders
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of


@deletes(classes.UPLOADS)
def delete_uploads(shard: Shard, user_id: str, before_ms: int) -> None:
    """The user's avatar stays, and so does what is quarantined, which may be evidence."""
    avatar = msgspec.json.decode(read_profile(shard, user_id) or b"{}").get("avatar_url")
    for key, _ in UPLOADS.under(shard, user_id):
        [medium] = parts_of(key, str)
        file = FILES.get(shard, medium, ORIGINAL)
        is_spared = avatar == f"mxc://{medium}" or QUARANTINED.get(shard, medium)
        if file and file.used_ms < before_ms and not is_spared:
            remove_medium(shard, medium)
        shard.pause()


@job(3600.0)
def expire_uploads(shard: Shard) -> None:
    if max_age := shard.settings.of(MediaSettings).max_age:
        with shard.in_background():
            for user_id in holders(shard, classes.UPLOADS):
                delete_uploads(shard, user_id, aged_ms(shard) - int(max_age * 1000))
