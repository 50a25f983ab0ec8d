"""Giving an earlier backup the credentials of the newest one that follows from it.

Going back a day must not revive a stolen password or free a new member's name. So each shard gets
further records, which make its accounts, devices and keys those of the newer backup.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from cairn.accounts import backups
from cairn.accounts.account_data import GLOBAL, POSITIONS, SECRET_TYPES, read_account_data
from cairn.accounts.bridges import PUPPETS, REGISTRATIONS
from cairn.accounts.carried import CARRIED, Carried
from cairn.accounts.cross_signing import SIGNING_KEYS, TRUST_QUOTA, TRUSTED
from cairn.accounts.device_keys import DEVICE_KEYS, HIDDEN_KEYS
from cairn.accounts.devices import SIGNED_OUT
from cairn.accounts.identities import CLAIMS, LINKS
from cairn.accounts.lost_names import LOCKED_OUT, LOST_NAMES
from cairn.accounts.one_time_keys import CLAIMED, KEYS, STOCKS
from cairn.accounts.profiles import PROFILES
from cairn.accounts.quotas import USED
from cairn.accounts.registration_tokens import TOKENS
from cairn.accounts.sessions import DEVICES
from cairn.accounts.users import ACCOUNTS, REOPENINGS, Account
from cairn.backup.blob_files import BlobFiles
from cairn.backup.files import Damaged
from cairn.backup.growing import GrowingCopy, open_backup
from cairn.backup.points import Point
from cairn.backup.reopenings import closed_between, left_if_closed
from cairn.backup.shards import Tell, opening_shards, readable
from cairn.backup.store import Store
from cairn.cluster.commit.records import encode_record
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.cluster.restores import RESTORES
from cairn.cluster.shard.eras import follows_from
from cairn.cluster.shard.overlay import Writes
from cairn.cluster.shard.position_tags import lacks_last_tag_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Table, key_of, parts_of
from cairn.federation.lost_keys import LOST_KEYS
from cairn.rooms.store.schema import KNOWN_SERVERS

COUNTED_REOPENINGS_FORMAT = 7
RECORD_BYTES = 256 << 10
MAX_NAMED = 20
UNCARRIED = (
    "Nothing was restored, since replaced passwords or removed rights could come back. {} "
    "To go on without the changes that only those backups have, add {}, and repeat them by hand."
)
REOPENED = (
    "These accounts were closed and reopened since, perhaps for someone else. They are closed and "
    "emptied again, so reopen them: "
)
DOUBTED = (
    "The backup is too old to show whether these accounts were closed and reopened since. They "
    "leave the rooms that they had left by the newer one: "
)

_REPLACED = [
    records.table
    for records in (
        *(ACCOUNTS, REOPENINGS, LOST_NAMES, LOCKED_OUT, CLAIMS, LINKS, TOKENS),
        *(REGISTRATIONS, PUPPETS),
        *(DEVICES, RESTORES, LOST_KEYS),  # A device's session counts the restores before it.
        *(DEVICE_KEYS, HIDDEN_KEYS, STOCKS, KEYS, CLAIMED, SIGNING_KEYS, TRUSTED),
        *(backups.BACKUPS, backups.ROOM_KEYS, backups.DISCARDED, backups.LAST_VERSIONS),
    )
]
_COMPARED = ACCOUNTS.table, LINKS.table, TOKENS.table, REGISTRATIONS.table
"""What lets anyone sign in or register."""

_Change = tuple[Table, bytes, bytes | None]
_Digests = dict[tuple[bytes, bytes], int]
"""Of rows, by their table's prefix and their key."""


@dataclass(frozen=True, slots=True)
class Carrying:
    point: Point
    """What to restore."""
    source: Point | None
    """Whose credentials it has, if not its own."""
    warnings: list[str]


async def carry_credentials(
    store: Store, wanted: str | None, last: str | None, point: Point, files: BlobFiles, tell: Tell
) -> Carrying:
    """`point` and `files` are what `open_backup` gave for `wanted`. None after `last` is read.

    It refuses if a newer backup may have credentials that cannot be carried.
    """
    names, chosen = store.point_names(), store.choose(wanted)
    is_whole = point.series == chosen.series  # A continuous backup may have been cut short.
    newer_ones = names[names.index(chosen.name) + is_whole :]
    if last:
        if last not in newer_ones:
            choices = ", ".join(newer_ones) or "there is none"
            raise SetupError(f"--credentials-from needs a backup after {point.name}: {choices}.")
        newer_ones = newer_ones[: newer_ones.index(last) + 1]
    carrying, doubts, strangers = Carrying(point, None, []), list[str](), dict[str, _Digests]()
    for name in reversed(newer_ones):
        tell(f"Reading the credentials of {name}")
        try:
            if store.choose(name).data_format > NEWEST_LEVEL:
                doubts.append(f"A later release made {name}.")
                continue
            newer, newer_files = await open_backup(store, name)
            if carried := await _carry(point, files, newer, newer_files):
                carrying = carried
                break
            strangers[name] = await _digests_of(newer, newer_files)
        except Damaged as error:
            doubts.append(f"{name} cannot be read. {error}")
    own = await _digests_of(carrying.point, files) if strangers else {}
    doubts += filter(None, (_differences(name, its, own) for name, its in strangers.items()))
    if doubts:
        source = carrying.source
        option = f"--credentials-from {source.name}" if source else "--old-credentials"
        raise SetupError(UNCARRIED.format(" ".join(doubts), option))
    return carrying


async def _digests_of(point: Point, files: BlobFiles) -> _Digests:
    digests: _Digests = {}
    async with opening_shards(files, None) as opened:
        for index, copy in enumerate(point.shards):
            async with opened(index, copy) as replica:
                for table in _COMPARED:
                    rows = table.under(readable(replica))
                    digests.update(((table.prefix, key), hash(value)) for key, value in rows)
    return digests


def _differences(name: str, its: _Digests, own: _Digests) -> str:
    """Of two histories, neither is known to have the later passwords."""
    if its == own:
        return ""
    keys = {key for key, _ in its.items() ^ own.items()}
    users = sorted(parts_of(key, str)[0] for table, key in keys if table == ACCOUNTS.table.prefix)
    which = f", as for {', '.join(users[:MAX_NAMED])}" if users else ""
    return f"{name} is of another history, as after a restore, and has other credentials{which}."


async def _carry(
    point: Point, files: BlobFiles, newer: Point, newer_files: BlobFiles
) -> Carrying | None:
    """None unless the newer backup follows from the other."""
    if len(newer.shards) != len(point.shards):
        return None
    shards, reopened, doubted = [], list[str](), list[str]()
    async with opening_shards(files, None) as old_ones, opening_shards(newer_files, None) as others:
        for index, (copy, later) in enumerate(zip(point.shards, newer.shards, strict=True)):
            async with old_ones(index, copy) as old_replica, others(index, later) as new_replica:
                old, new = readable(old_replica), readable(new_replica)
                if later.head.sequence < copy.head.sequence or not _follows(new, old, point):
                    return None
                closed = dict(closed_between(old, new))
                is_counted = point.data_format >= COUNTED_REOPENINGS_FORMAT
                left = {} if is_counted else dict(left_if_closed(old, new))
                reopened += closed
                doubted += left.keys() - closed.keys()
                records = list(_records_of(_changes(old, new, closed, left)))
            growing = GrowingCopy(index, copy)
            growing.grow(growing.growth_by(records, copy.head.epoch))
            await growing.store_records(files)
            shards.append(growing.stored())
    last_epoch = max(point.last_epoch, newer.last_epoch)
    point = replace(point, shards=shards, rotations=newer.rotations, last_epoch=last_epoch)
    named = (REOPENED, reopened), (DOUBTED, doubted)
    return Carrying(point, newer, [text + ", ".join(sorted(ids)) for text, ids in named if ids])


def _follows(new: Shard, old: Shard, point: Point) -> bool:
    """A new password takes no position, so eras alone would miss a restore to just before one."""
    since = (each for key, each in RESTORES.under(new) if RESTORES.table.get(old, key) is None)
    has_gone_back = any(restore.backup_ms < point.instant_ms for restore in since)
    return follows_from(new, old) and not (has_gone_back or lacks_last_tag_of(new, old))


def _changes(
    old: Shard, new: Shard, closed: dict[str, Account], left: dict[str, list[str]]
) -> Iterator[_Change]:
    for table in (*_REPLACED, KNOWN_SERVERS):
        for key, value in table.under(new):
            if table.get(old, key) != value:
                yield table, key, value
    for table in _REPLACED:
        for key, _ in table.under(old):
            if table.get(new, key) is None:
                yield table, key, None
                if table is DEVICES.table:
                    yield SIGNED_OUT.table, key, msgspec.msgpack.encode(True)
    for key, account in ACCOUNTS.under(new):
        [user_id] = parts_of(key, str)
        yield from _changes_of(
            old, new, user_id, closed.get(user_id, account), left.get(user_id, [])
        )
    for user_id, account in closed.items():
        yield ACCOUNTS.table, key_of(user_id), msgspec.msgpack.encode(account)
        for key, _ in DEVICES.table.under(new, key_of(user_id)):
            yield DEVICES.table, key, None
            yield SIGNED_OUT.table, key, msgspec.msgpack.encode(True)


def _changes_of(
    old: Shard, new: Shard, user_id: str, account: Account, left: list[str]
) -> Iterator[_Change]:
    for quota in backups.QUOTA, TRUST_QUOTA:
        if quota.used(old, user_id) != quota.used(new, user_id):
            key = key_of(user_id, quota.name)
            yield USED.table, key, USED.table.get(new, key)
    secrets = {}
    for key, _ in POSITIONS.under(new, user_id, GLOBAL):
        if (kind := parts_of(key, str)[0]).startswith(SECRET_TYPES):
            before, after = (read_account_data(each, user_id, GLOBAL, kind) for each in (old, new))
            if after is not None and after != before:
                secrets[kind] = before, after
    was, key = ACCOUNTS.get(old, user_id), key_of(user_id)
    if was is None:
        yield PROFILES.table, key, PROFILES.table.get(new, key)
    if secrets or left or was != account:
        yield CARRIED.table, key, msgspec.msgpack.encode(Carried(was or Account(0), secrets, left))


def _records_of(changes: Iterator[_Change]) -> Iterator[bytes]:
    writes: Writes = {}
    size = 0
    for table, key, value in changes:
        writes[table.prefix + key] = value
        if (size := size + len(key) + len(value or b"")) > RECORD_BYTES:
            yield encode_record(writes)
            writes, size = {}, 0
    if writes:
        yield encode_record(writes)
