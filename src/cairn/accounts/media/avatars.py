"""Which uploads are in use as avatars, and so must not expire.

A holder is a profile, a room, or a local member in one room. Its shard keeps what it shows, and
tells the upload's shard of each change.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass

from cairn.accounts.media.files import shard_of_medium
from cairn.cluster.outbox import OutboxSender, post
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of

_UPLOAD = re.compile(r"mxc://(?P<medium>(?P<server>[^/]+)/[\w-]{1,255})")
_SURVEYED = ""
"""In `SHOWN`, where no holder has this name: those from before format 5 are all marked."""

_RETENTION = Retention(Keep.FLOOR, "A row for each profile, room and local member with an avatar.")
SHOWN = Records(214, "avatars by holder", str, _RETENTION)
HOLDERS = Records(215, "holders of avatars", bool, _RETENTION)
"""On the upload's shard, by medium and holder."""

SURVEYS: list[Callable[[Shard], None]] = []
"""Each calls `show_avatar` for all of a shard's holders of one kind. They may pause."""


def show_avatar(shard: Shard, holder: str, url: object) -> None:
    old, new = SHOWN.get(shard, holder), _upload_at(shard, url)
    if old == (new and new[0]):
        return
    if new:
        SHOWN.put(shard, holder, value=new[0])
    else:
        SHOWN.delete(shard, holder)
    for upload, is_held in ((_upload_at(shard, old), False), (new, True)):
        if upload:
            index = shard_of_medium(upload["medium"], shard.server_name, shard.host.shard_count)
            post(shard, mark_avatar, index, upload["medium"], holder, is_held)


def _upload_at(shard: Shard, url: object) -> re.Match[str] | None:
    match = _UPLOAD.fullmatch(url) if isinstance(url, str) else None
    return match if match and match["server"] == shard.server_name else None


@operation("accounts.media.avatars.mark_avatar", is_postable=True)
def mark_avatar(shard: Shard, index: int, medium: str, holder: str, is_held: bool) -> None:
    if is_held:
        HOLDERS.put(shard, medium, holder, value=True)
    else:
        HOLDERS.delete(shard, medium, holder)


def is_avatar(shard: Shard, medium: str) -> bool:
    """Only after `await_marks`."""
    return any(HOLDERS.table.under(shard, key_of(medium), page_rows=1))


@dataclass(slots=True)
class _Progress:
    shard: Shard
    surveyed: int = 0


def await_marks(shard: Shard) -> None:
    """Wait until every shard has marked the avatars that it had before format 5. It is a pause."""
    progress, cluster = shard.local(_Progress), shard.local(OutboxSender).cluster
    shard.pause()
    while (index := progress.surveyed) < shard.host.shard_count:
        shard.wait(cluster.call(survey_avatars, index))
        progress.surveyed = max(progress.surveyed, index + 1)


@operation("media.survey_avatars")
def survey_avatars(shard: Shard, index: int) -> None:
    with shard.lock("avatar survey"):
        if SHOWN.get(shard, _SURVEYED) is None:
            with shard.in_background():
                for survey in SURVEYS:
                    survey(shard)
            SHOWN.put(shard, _SURVEYED, value="")
    shard.await_effects()
