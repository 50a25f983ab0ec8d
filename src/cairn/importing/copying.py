"""The order of a copy, and its cursors."""

from collections.abc import Awaitable, Callable
from functools import partial

from cairn.importing.progress import ImportProgress
from cairn.importing.shard.phase import begin_import, count_left_out
from cairn.importing.synapse.accounts import ACCOUNT_PARTS, MEMBERSHIP_PART
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.history import HistoryCopy
from cairn.importing.synapse.losses import damaged_rooms
from cairn.importing.synapse.media import MEDIA_PARTS
from cairn.importing.synapse.peers import PEER_PARTS
from cairn.importing.synapse.push import PUSHER_PART
from cairn.importing.synapse.rooms import ROOM_PARTS
from cairn.importing.writer import several_at_once


async def copy_everything(
    copier: Copier, progress: ImportProgress, save: Callable[[], Awaitable[None]]
) -> None:
    """From wherever `progress` stands. Accounts go first, so that erasures precede all joins."""
    cluster = copier.writer.cluster

    async def copy_parts(*parts: CopyPart) -> None:
        for part in parts:
            progress.stage, after = part.name, progress.cursors.get(part.name, "")
            query = f"""SELECT DISTINCT key FROM ({part.subjects}) subjects(key)
            WHERE key > %(after)s ORDER BY 1"""
            async for rows in copier.database.pages(query, after=after):
                await several_at_once((key for (key,) in rows), partial(part.copy, copier))
                progress.cursors[part.name] = rows[-1][0]
                await save()

    last_message = await copier.database.value("SELECT last_value FROM device_inbox_sequence")
    await cluster.call_all(begin_import, last_message)
    await copy_parts(*ACCOUNT_PARTS)
    progress.stage = "events"
    async for stream, count in HistoryCopy(copier).run(progress.stream):
        progress.stream = stream
        progress.copied_events += count
        await save()
    await copy_parts(*ROOM_PARTS)
    await copier.writer.await_posts()  # Rooms tell accounts of memberships, and uploads of avatars.
    await copy_parts(MEMBERSHIP_PART, PUSHER_PART, *PEER_PARTS, *MEDIA_PARTS)
    left_out = {
        room: n for part in await cluster.call_all(count_left_out) for room, n in part.items()
    }
    progress.losses += damaged_rooms(left_out)
    progress.copied_events, progress.is_copied = progress.events, True
    await save()
