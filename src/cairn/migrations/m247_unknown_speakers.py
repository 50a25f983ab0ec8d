"""Format 5 kept where each member had last spoken, but not from which device. So any may have."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.rooms.notifications.read_marks import SPOKEN
from cairn.rooms.views.own_events import ANY_DEVICE, LAST_SENT


@migration(247)
def note_unknown_speakers(shard: Shard, progress: Progress) -> None:
    with shard.in_background():
        for key, _ in SPOKEN.table.under(shard, start=progress.cursor):
            speaker = parts_of(key, str, str)
            if LAST_SENT.get(shard, *speaker) is None:
                rows = (SPOKEN.get(shard, *speaker, is_threads) or {} for is_threads in (0, 1))
                if last := max((at for row in rows for at in row.values()), default=0):
                    LAST_SENT.put(shard, *speaker, value={ANY_DEVICE: last})
            progress.save(key)
            shard.pause()
