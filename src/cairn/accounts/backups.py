"""Server-side backups of room keys, which the server cannot read."""

from collections.abc import Iterator

import msgspec

from cairn.accounts.imported_limits import limit_for
from cairn.accounts.pool import BULK, Kind
from cairn.accounts.purging import purge
from cairn.accounts.quotas import Quota, limit_reached
from cairn.accounts.users import refuse_if_deactivated
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.protocol.errors import MatrixError, invalid_param, not_found

LATEST = 0
MAX_VERSIONS = 20
PAGE_BYTES = 256 << 10
"""Small enough for the allocator to reuse the buffers of a page."""
ROW_OVERHEAD_BYTES = 128


class Backup(msgspec.Struct, array_like=True):
    version: int
    algorithm: str
    auth_data: bytes
    count: int = 0
    etag: int = 0
    size: int = 0


class RoomKey(msgspec.Struct, array_like=True):
    room_id: str
    session_id: str
    rank: tuple[bool, int, int]
    """Unverified, first message index and times forwarded. Only a lower rank replaces a key."""
    json: bytes

    @property
    def size(self) -> int:
        return 2 * (len(self.room_id) + len(self.session_id)) + len(self.json) + ROW_OVERHEAD_BYTES


BACKUPS = Records(108, "key backups", Backup, Retention(Keep.FLOOR, "Until deleted, 20 a user."))
ROOM_KEYS = Records(
    109, "backed-up keys", RoomKey, Retention(Keep.FLOOR, "Until deleted, up to 512 MiB a user.")
)
DISCARDED = Records(
    110, "deleted key backups", bool, Retention(Keep.QUEUE, "Until emptied.", (WORKING,))
)
LAST_VERSIONS = Records(111, "key backup numbers", int, Retention(Keep.FLOOR, "A row a user."))
KIND = Kind(BULK, BACKUPS.table, ROOM_KEYS.table)
QUOTA = Quota.in_pool(KIND, 512 << 20, share=0.04)


@command("accounts.create_backup")
def create_backup(shard: Shard, user_id: str, algorithm: str, auth_data: bytes) -> int:
    refuse_if_deactivated(shard, user_id)
    held = _backups_of(shard, user_id)
    if len(held) >= (most := limit_for(shard, user_id, "backup versions", MAX_VERSIONS, len(held))):
        raise limit_reached(
            f"This account has {most} key backups, which is the most. "
            f"Delete one first: the oldest is version {held[0].version}"
        )
    KIND.admit(shard, user_id, len(algorithm.encode()) + len(auth_data) + ROW_OVERHEAD_BYTES)
    version = max(LAST_VERSIONS.get(shard, user_id) or 0, unused_from(shard)) + 1
    LAST_VERSIONS.put(shard, user_id, value=version)
    BACKUPS.put(shard, user_id, version, value=Backup(version, algorithm, auth_data))
    return version


@operation("accounts.read_backup")
def read_backup(shard: Shard, user_id: str, version: int) -> Backup:
    if version == LATEST:
        backup = next(reversed(_backups_of(shard, user_id)), None)
    else:
        backup = BACKUPS.get(shard, user_id, version)
    if backup is None:
        raise not_found("There is no such backup")
    return backup


@command("accounts.update_backup")
def update_backup(shard: Shard, user_id: str, version: int, algorithm: str, auth: bytes) -> None:
    backup = read_backup(shard, user_id, version)
    if algorithm != backup.algorithm:
        raise invalid_param("A backup's algorithm cannot change")
    KIND.admit(shard, user_id, len(auth) - len(backup.auth_data))
    backup.auth_data = auth
    BACKUPS.put(shard, user_id, backup.version, value=backup)


@command("accounts.delete_backup")
def delete_backup(shard: Shard, user_id: str, version: int) -> None:
    """Its keys are deleted in the background. Deleting it again is no error."""
    if backup := BACKUPS.get(shard, user_id, version):
        BACKUPS.delete(shard, user_id, version)
        DISCARDED.put(shard, user_id, version, value=True)
        QUOTA.charge(shard, user_id, -backup.size)
    elif not 0 < version <= (LAST_VERSIONS.get(shard, user_id) or 0):
        raise not_found("There is no such backup")


@operation("accounts.add_room_keys", binds_request=True, is_ordered=True)
def add_room_keys(shard: Shard, user_id: str, version: int, keys: list[RoomKey]) -> Backup:
    # Deleting a backup refunds its quota at once, so refilling must wait until it is gone.
    for discarded, _ in DISCARDED.under(shard, user_id):
        _empty(shard, user_id, parts_of(discarded, int)[0])
    backup = read_backup(shard, user_id, LATEST)
    if backup.version != version:
        current = {"current_version": str(backup.version)}
        raise MatrixError(403, "M_WRONG_ROOM_KEYS_VERSION", "Wrong backup version", current)
    better, growth = [], 0
    for key in keys:
        old = ROOM_KEYS.get(shard, user_id, version, key.room_id, key.session_id)
        if old is None or key.rank < old.rank:
            better.append(key)
            growth += key.size - (old.size if old else 0)
            backup.count += old is None
    if better:
        _note_change(shard, user_id, backup, growth)
    for key in better:
        ROOM_KEYS.put(shard, user_id, version, key.room_id, key.session_id, value=key)
    return backup


@operation("accounts.room_keys_page")
def room_keys_page(
    shard: Shard, user_id: str, version: int, scope: list[str], after: tuple[str, str] | None
) -> list[RoomKey]:
    """The next keys within `scope`: nothing, a room ID, or a room and a session ID."""
    page, size = [], 0
    for key in _keys_in(shard, user_id, read_backup(shard, user_id, version).version, scope, after):
        page.append(key)
        if (size := size + key.size) > PAGE_BYTES:
            break
    return page


@command("accounts.delete_room_keys")
def delete_room_keys(shard: Shard, user_id: str, version: int, scope: list[str]) -> Backup:
    version = read_backup(shard, user_id, version).version
    after = None
    # Starting each page from the top would pass over every key deleted so far.
    while page := room_keys_page(shard, user_id, version, scope, after):
        after = page[-1].room_id, page[-1].session_id
        backup = read_backup(shard, user_id, version)
        backup.count -= len(page)
        _note_change(shard, user_id, backup, -sum(key.size for key in page))
        for key in page:
            ROOM_KEYS.delete(shard, user_id, version, key.room_id, key.session_id)
        shard.pause()
    return read_backup(shard, user_id, version)


def delete_all_backups(shard: Shard, user_id: str) -> None:
    for backup in _backups_of(shard, user_id):
        delete_backup(shard, user_id, backup.version)


@job(60.0, queue=DISCARDED.table)
def empty_discarded_backups(shard: Shard) -> None:
    for key, _ in DISCARDED.under(shard):
        _empty(shard, *parts_of(key, str, int))


def _empty(shard: Shard, user_id: str, version: int) -> None:
    purge(shard, ROOM_KEYS, user_id, version)
    DISCARDED.delete(shard, user_id, version)
    shard.pause()


def _backups_of(shard: Shard, user_id: str) -> list[Backup]:
    return [backup for _, backup in BACKUPS.under(shard, user_id)]


def _keys_in(
    shard: Shard, user_id: str, version: int, scope: list[str], after: tuple[str, str] | None
) -> Iterator[RoomKey]:
    start = key_of(user_id, version, *after) + b"\0" if after else b""
    rows = ROOM_KEYS.table.under(shard, key_of(user_id, version, *scope), start)
    return (ROOM_KEYS.decode(value) for _, value in rows)


def _note_change(shard: Shard, user_id: str, backup: Backup, growth: int) -> None:
    QUOTA.charge(shard, user_id, growth)
    backup.etag += 1
    backup.size += growth
    BACKUPS.put(shard, user_id, backup.version, value=backup)
