"""A user's pushers, and how far their notifications have been sent."""

import msgspec

from cairn.accounts.devices import ON_REMOVAL
from cairn.cluster.shard.operations import command, operation, postable
from cairn.cluster.shard.outbox import post
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.protocol.errors import too_large

MAX_PUSHERS = 20


class Pusher(msgspec.Struct, array_like=True):
    app_id: str
    pushkey: str
    device_id: str
    created_s: int
    url: str
    shown: bytes
    """The JSON that `GET /pushers` gives."""


_RETENTION = Retention(Keep.FLOOR, f"Up to {MAX_PUSHERS} a user, each until its device signs out.")
PUSHERS = Records(81, "pushers", list[Pusher], _RETENTION)
PROGRESS = Records(82, "push progress", str, _RETENTION)
"""The sync token up to which a user's notifications have been sent."""
OWNERS = Records(83, "push keys", list[str], _RETENTION)
"""On the shard of the push key: the users who have a pusher with it."""

PUSHED_USERS: Topic[dict[str, bool]] = Topic(
    "pushed users",
    dict[str, bool],
    lambda shard, _: {parts_of(key, str)[0]: True for key, _ in PUSHERS.table.under(shard)},
)
"""For each shard, the users who have gained or lost their pushers."""


@operation
def read_pushers(shard: Shard, user_id: str) -> list[Pusher]:
    return PUSHERS.get(shard, user_id) or []


@command
def add_pusher(shard: Shard, user_id: str, pusher: Pusher, progress: str) -> None:
    pushers = read_pushers(shard, user_id)
    others = [p for p in pushers if (p.app_id, p.pushkey) != (pusher.app_id, pusher.pushkey)]
    if len(others) >= MAX_PUSHERS:
        raise too_large(f"An account may have at most {MAX_PUSHERS} pushers")
    if not pushers:
        PROGRESS.put(shard, user_id, value=progress)
    _store(shard, user_id, [*others, pusher])


@postable("services.push.pushers.remove_pusher")
@command
def remove_pusher(shard: Shard, user_id: str, app_id: str, pushkey: str) -> None:
    pushers = read_pushers(shard, user_id)
    _store(shard, user_id, [p for p in pushers if (p.app_id, p.pushkey) != (app_id, pushkey)])


@command
def claim_pushkey(shard: Shard, pushkey: str, app_id: str, user_id: str, is_shared: bool) -> None:
    """Unless it is shared, a device stops getting the notifications of whoever had it before."""
    others = [user for user in OWNERS.get(shard, pushkey, app_id) or [] if user != user_id]
    kept = others[-MAX_PUSHERS:] if is_shared else []
    OWNERS.put(shard, pushkey, app_id, value=[*kept, user_id])
    for other in set(others) - set(kept):
        post(shard, remove_pusher, other, app_id, pushkey)


@postable("services.push.pushers.release_pushkey")
@operation
def release_pushkey(shard: Shard, pushkey: str, app_id: str, user_id: str) -> None:
    if others := [user for user in OWNERS.get(shard, pushkey, app_id) or [] if user != user_id]:
        OWNERS.put(shard, pushkey, app_id, value=others)
    else:
        OWNERS.delete(shard, pushkey, app_id)


@operation
def read_progress(shard: Shard, user_id: str) -> str | None:
    return PROGRESS.get(shard, user_id)


@operation
def save_progress(shard: Shard, user_id: str, progress: str) -> None:
    if read_pushers(shard, user_id):
        PROGRESS.put(shard, user_id, value=progress)


def _store(shard: Shard, user_id: str, pushers: list[Pusher]) -> None:
    kept = {(pusher.pushkey, pusher.app_id) for pusher in pushers}
    for old in read_pushers(shard, user_id):
        if (old.pushkey, old.app_id) not in kept:
            post(shard, release_pushkey, old.pushkey, old.app_id, user_id)
    if pushers:
        PUSHERS.put(shard, user_id, value=pushers)
    else:
        PUSHERS.delete(shard, user_id)
        PROGRESS.delete(shard, user_id)
    key = key_on_shard(shard.index, shard.host.shard_count)
    PUSHED_USERS.publish(shard, key, {user_id: bool(pushers)})


def _sign_out(shard: Shard, user_id: str, device_id: str) -> None:
    if pushers := read_pushers(shard, user_id):
        _store(shard, user_id, [pusher for pusher in pushers if pusher.device_id != device_id])


ON_REMOVAL.append(_sign_out)
