"""Following up a server's fetch of a device list that has become empty.

Synapse fetches a list when it has missed an update, and tells its clients of the devices in it.
If there are none, its clients keep those that have signed out. It does pass on an update that
follows the fetched version, so it is sent one that changes nothing.
"""

from msgspec import Struct

from cairn.accounts.device_keys import DEVICE_KEYS
from cairn.accounts.device_lists import DEVICE_UPDATE, version_of
from cairn.accounts.sessions import list_devices
from cairn.cluster.front import Front
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.canonical import JsonObject
from cairn.rooms.outbox.outbound import queue_edu
from cairn.services.keys.device_lists import servers_with

SEND_AFTER_MS = (3000, 60_000)
"""Nothing shows when the server has stored the list, and an update before that is lost on it."""
FORGET_AFTER_MS = 600_000
"""The update can itself cause a fetch, which must not cause another update."""
NO_DEVICE = "coop.kettleworth.none"


class Fetch(Struct, array_like=True):
    version: int
    at_ms: int
    updates_sent: int = 0


FETCHES = Records(
    249, "fetches of empty lists", Fetch, Retention(Keep.EXPIRES, "Ten minutes.", (WORKING,))
)
"""By user and server."""


async def follow_up_empty_list(front: Front, user_id: str, server: str) -> None:
    call = front.cluster.call
    if await call(is_emptied, user_id) and server in await servers_with(front, user_id):
        await call(note_fetch, user_id, server)


@operation("keys.is_emptied")
def is_emptied(shard: Shard, user_id: str) -> bool:
    """A user whose only changes are sign-ins, one for each device, has never had keys."""
    if next(DEVICE_KEYS.under(shard, user_id), None):
        return False
    return version_of(shard, user_id) > len(list_devices(shard, user_id))


@operation("keys.note_fetch")
def note_fetch(shard: Shard, user_id: str, server: str) -> None:
    version, known = version_of(shard, user_id), FETCHES.get(shard, user_id, server)
    if known is None or known.version != version:
        FETCHES.put(shard, user_id, server, value=Fetch(version, aged_ms(shard)))


@job(5.0, queue=FETCHES.table)
def follow_up(shard: Shard) -> None:
    for key, _ in FETCHES.under(shard):
        user_id, server = parts_of(key, str, str)
        if fetch := FETCHES.get(shard, user_id, server):
            _follow_up(shard, user_id, server, fetch)
        shard.pause()


def _follow_up(shard: Shard, user_id: str, server: str, fetch: Fetch) -> None:
    age_ms = aged_ms(shard) - fetch.at_ms
    if fetch.updates_sent >= len(SEND_AFTER_MS):
        if age_ms >= FORGET_AFTER_MS:
            FETCHES.delete(shard, user_id, server)
    elif age_ms >= SEND_AFTER_MS[fetch.updates_sent]:
        fetch.updates_sent += 1
        FETCHES.put(shard, user_id, server, value=fetch)
        if is_emptied(shard, user_id):
            version = version_of(shard, user_id)
            update: JsonObject = {"user_id": user_id, "device_id": NO_DEVICE, "deleted": True}
            update |= {"stream_id": version, "prev_id": [version]}
            queue_edu(shard, user_id, [server], DEVICE_UPDATE, update, f"{DEVICE_UPDATE} {user_id}")
