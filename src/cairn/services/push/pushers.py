"""A user's pushers, and how far their notifications have been sent."""

from collections.abc import Iterator

import msgspec

from cairn.accounts.devices import ON_SIGN_OUT
from cairn.accounts.imported_limits import limit_for
from cairn.accounts.pool import Kind
from cairn.accounts.sessions import is_signed_in, require_device
from cairn.accounts.users import require_account
from cairn.cluster.outbox import await_posts, post
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import PagedTopic, key_on_shard
from cairn.protocol.errors import MatrixError, too_large
from cairn.runtime.errors import Unavailable

MAX_PUSHERS = 20

PusherId = tuple[str, str]
"""An app ID and a push key."""


class Pusher(msgspec.Struct, array_like=True):
    app_id: str
    pushkey: str
    device_id: str
    created_s: int
    url: str
    shown: bytes
    """The JSON that `GET /pushers` gives."""

    @property
    def id(self) -> PusherId:
        return self.app_id, self.pushkey


_RETENTION = Retention(Keep.FLOOR, f"Up to {MAX_PUSHERS} a user, each until its device signs out.")
PUSHERS = Records(81, "pushers", list[Pusher], _RETENTION)
PROGRESS = Records(82, "push progress", str, _RETENTION)
"""By user, app and push key: the sync token up to which notifications have been sent.

Before format 4 a user had one row for all pushers. It stands in for a pusher that has none."""
BADGES = Records(224, "badges", int, _RETENTION)
"""By user, app and push key: the highest unread count that the phone may be showing."""
OWNERS = Records(83, "push keys", list[str], _RETENTION)
"""On the shard of the push key: the users who have a pusher with it."""
KIND = Kind("pushers", PUSHERS.table, PROGRESS.table, BADGES.table)


def _pushed_users(shard: Shard, _: str, after: str) -> Iterator[tuple[str, list[PusherId], int]]:
    for key, pushers in PUSHERS.under(shard, start=(after + "\0",)):
        ids = [pusher.id for pusher in pushers]
        yield parts_of(key, str)[0], ids, len(key) + sum(len(a) + len(b) for a, b in ids)


PUSHED_USERS = PagedTopic("pushed users", dict[str, list[PusherId]], _pushed_users)
"""For each shard, the users whose pushers have changed."""


@operation("push.read_pushers")
def read_pushers(shard: Shard, user_id: str) -> list[Pusher]:
    return PUSHERS.get(shard, user_id) or []


@command("push.add_pusher", subject=Subject("pusher", ("pusher.app_id", "pusher.pushkey")))
def add_pusher(shard: Shard, user_id: str, pusher: Pusher, progress: str) -> None:
    pushers = read_pushers(shard, user_id)
    others = [p for p in pushers if p.id != pusher.id]
    growth = len(msgspec.msgpack.encode([*others, pusher])) - len(msgspec.msgpack.encode(pushers))
    if len(others) < len(pushers):
        require_device(shard, user_id, pusher.device_id)
        KIND.admit(shard, user_id, growth)
    else:
        _admit(shard, user_id, pusher, len(others), growth)
        PROGRESS.put(shard, user_id, *pusher.id, value=progress)
    _store(shard, user_id, [*others, pusher])
    post(shard, check_claim, pusher.pushkey, pusher.app_id, user_id)


def _admit(shard: Shard, user_id: str, pusher: Pusher, count: int, growth: int) -> None:
    """A refusal gives back the push key that was claimed for it."""
    try:
        require_device(shard, user_id, pusher.device_id)
        if count >= (most := limit_for(shard, user_id, "pushers", MAX_PUSHERS, count)):
            raise too_large(f"An account may have at most {most} pushers")
        KIND.admit(shard, user_id, growth)
    except Unavailable:
        raise  # The call is repeated.
    except MatrixError:
        post(shard, release_pushkey, pusher.pushkey, pusher.app_id, user_id)
        raise


@command(
    "services.push.pushers.remove_pusher",
    is_postable=True,
    subject=Subject("pusher", ("app_id", "pushkey")),
)
def remove_pusher(shard: Shard, user_id: str, app_id: str, pushkey: str) -> None:
    pushers = read_pushers(shard, user_id)
    _store(shard, user_id, [p for p in pushers if p.id != (app_id, pushkey)])
    await_posts(shard, pushkey)  # For a repeat, which finds nothing to release.


@operation("push.await_release")
def await_release(shard: Shard, user_id: str, pushkey: str) -> None:
    """Before a claim, which the release of the user's last pusher with this key would undo."""
    await_posts(shard, pushkey)


@command("push.claim_pushkey")
def claim_pushkey(shard: Shard, pushkey: str, app_id: str, user_id: str, is_shared: bool) -> None:
    """Unless it is shared, a device stops getting the notifications of whoever had it before."""
    owners = OWNERS.get(shard, pushkey, app_id) or []
    if user_id in owners:  # It may be a repeat, whose first try has yet to reach the others.
        shard.await_effects()
    others = [user for user in owners if user != user_id]
    kept = others[-MAX_PUSHERS:] if is_shared else []
    OWNERS.put(shard, pushkey, app_id, value=[*kept, user_id])
    for other in set(others) - set(kept):
        post(shard, remove_pusher, other, app_id, pushkey)


@operation("push.check_claim", is_postable=True)
def check_claim(shard: Shard, pushkey: str, app_id: str, user_id: str) -> None:
    """Another user may have taken the push key between this one's claim and their pusher."""
    if not (owners := OWNERS.get(shard, pushkey, app_id)):  # An earlier pusher's end released it.
        OWNERS.put(shard, pushkey, app_id, value=[user_id])
    elif user_id not in owners:
        post(shard, remove_pusher, user_id, app_id, pushkey)


@operation("services.push.pushers.release_pushkey", is_postable=True)
def release_pushkey(shard: Shard, pushkey: str, app_id: str, user_id: str) -> None:
    if others := [user for user in OWNERS.get(shard, pushkey, app_id) or [] if user != user_id]:
        OWNERS.put(shard, pushkey, app_id, value=others)
    else:
        OWNERS.delete(shard, pushkey, app_id)


def read_pusher(shard: Shard, user_id: str, pusher_id: PusherId) -> Pusher | None:
    return next((p for p in read_pushers(shard, user_id) if p.id == pusher_id), None)


@operation("push.begin_sending")
def begin_sending(shard: Shard, user_id: str, pusher_id: PusherId, badge: int) -> Pusher | None:
    """None for a locked member, whose phone may be in other hands."""
    pusher = read_pusher(shard, user_id, pusher_id)
    if pusher is None or require_account(shard, user_id).is_locked_by_admin:
        return None
    if badge > (BADGES.get(shard, user_id, *pusher_id) or 0):
        BADGES.put(shard, user_id, *pusher_id, value=badge)
    return pusher


@operation("push.read_progress")
def read_progress(shard: Shard, user_id: str, pusher_id: PusherId) -> tuple[str | None, int]:
    """With the badge."""
    progress = PROGRESS.get(shard, user_id, *pusher_id) or PROGRESS.get(shard, user_id)
    return progress, BADGES.get(shard, user_id, *pusher_id) or 0


@operation("push.save_progress")
def save_progress(
    shard: Shard, user_id: str, pusher_id: PusherId, progress: str, badge: int
) -> None:
    if read_pusher(shard, user_id, pusher_id):
        PROGRESS.put(shard, user_id, *pusher_id, value=progress)
        BADGES.put(shard, user_id, *pusher_id, value=badge)


def _store(shard: Shard, user_id: str, pushers: list[Pusher]) -> None:
    kept = [pusher.id for pusher in pushers]
    for old in read_pushers(shard, user_id):
        if old.id not in kept:
            PROGRESS.delete(shard, user_id, *old.id)
            BADGES.delete(shard, user_id, *old.id)
            post(shard, release_pushkey, old.pushkey, old.app_id, user_id)
    if pushers:
        PUSHERS.put(shard, user_id, value=pushers)
    else:
        PUSHERS.delete(shard, user_id)
        PROGRESS.delete(shard, user_id)
    key = key_on_shard(shard.index, shard.host.shard_count)
    PUSHED_USERS.publish(shard, key, {user_id: kept})


def drop_signed_out(shard: Shard, user_id: str) -> None:
    pushers = read_pushers(shard, user_id)
    kept = [pusher for pusher in pushers if is_signed_in(shard, user_id, pusher.device_id)]
    if len(kept) < len(pushers):
        _store(shard, user_id, kept)


ON_SIGN_OUT.append(drop_signed_out)
