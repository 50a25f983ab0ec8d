"""Before format 6, nobody asked whether a member's knock had been refused."""

import msgspec

from cairn.accounts.memberships import MEMBERSHIPS, Doubt
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.cluster.tasks.queue import CHECK_INVITE, Task, add_task


@migration(57)
def doubt_old_knocks(shard: Shard, progress: Progress) -> None:
    for key, held in MEMBERSHIPS.under(shard):
        if held.membership == "knock" and (servers := held.servers_besides(shard.server_name)):
            user_id, room_id = parts_of(key, str, str)
            doubt = Doubt(room_id, held.event_id, "", 0, servers[0])
            add_task(shard, Task(CHECK_INVITE, user_id, msgspec.msgpack.encode(doubt)))
        shard.pause()
