"""What a shard holds of each imported subject, summed up for comparing with the source."""

import enum
from collections.abc import Callable, Iterable, Iterator
from hashlib import blake2b
from typing import Any

import msgspec
from msgspec import Struct

from cairn.accounts import account_data, backups, one_time_keys, to_device
from cairn.accounts.cross_signing import SIGNING_KEYS
from cairn.accounts.device_keys import DEVICE_KEYS
from cairn.accounts.filters import FILTERS
from cairn.accounts.media.files import FILES, ORIGINAL, PROTECTED, QUARANTINED
from cairn.accounts.profiles import PROFILES
from cairn.accounts.sessions import DEVICES
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Records, parts_of
from cairn.importing.shard.phase import LEFT_OUT_EVENTS
from cairn.protocol.canonical import decode_object
from cairn.rooms.actions.aliases import ALIASES
from cairn.rooms.registry import open_room
from cairn.rooms.views.default_rules import PUSH_RULES
from cairn.services.push.pushers import read_pushers

Item = tuple[Any, ...]
"""What names one row of a subject, and those of its values that can change."""
Lister = Callable[[Shard, str], Iterable[Item]]


class Kind(enum.Enum):
    ACCOUNT = "account"
    PROFILE = "profile fields"
    SIGNING_KEYS = "cross-signing keys"
    DEVICES = "devices and their keys"
    INBOX = "to-device messages"
    BACKUPS = "key backups and their keys"
    SETTINGS = "account data and filters"
    RULES = "push rules"
    PUSHERS = "pushers"
    STATE = "room state"
    ALIAS = "alias"
    UPLOAD = "upload"


class Tally(Struct, array_like=True):
    """Of some items, in any order."""

    count: int = 0
    digest: int = 0

    def add(self, item: Item) -> None:
        self.count += 1
        self.digest ^= int.from_bytes(blake2b(msgspec.msgpack.encode(item), digest_size=8).digest())


@operation("importing.take_inventory")
def take_inventory(shard: Shard, index: int, kind: Kind, subjects: list[str]) -> dict[str, Tally]:
    """Damaged rooms are left out, as they are known to differ."""
    tallies = {}
    for subject in subjects:
        if kind is Kind.STATE and any(LEFT_OUT_EVENTS.under(shard, subject)):
            continue
        tallies[subject] = tally = Tally()
        for item in _LISTERS[kind](shard, subject):
            tally.add(item)
            shard.pause()
        shard.pause()
    return tallies


def _keys(shard: Shard, rows: Records[Any], user_id: str, *kinds: type[Any]) -> Iterator[Item]:
    return (parts_of(key, *kinds) for key, _ in rows.under(shard, user_id))


def _account(shard: Shard, user_id: str) -> Iterator[Item]:
    if it := ACCOUNTS.get(shard, user_id):
        flags = it.is_admin, it.is_deactivated, it.is_erased, it.is_suspended, it.is_locked_by_admin
        yield it.password_hash.rpartition(" ")[0], *flags


def _profile(shard: Shard, user_id: str) -> Iterator[Item]:
    return ((field,) for field in decode_object(PROFILES.get(shard, user_id) or b"{}"))


def _devices(shard: Shard, user_id: str) -> Iterator[Item]:
    for what, rows in (("device", DEVICES), ("keys", DEVICE_KEYS)):
        yield from ((device_id, what, "") for (device_id,) in _keys(shard, rows, user_id, str))
    for key, (key_id, _) in one_time_keys.KEYS.under(shard, user_id):
        yield *parts_of(key, str), "once", key_id
    for key, stock in one_time_keys.STOCKS.under(shard, user_id):
        for fallback in stock.fallbacks.values():
            yield *parts_of(key, str), "fallback", fallback.key_id


def _backups(shard: Shard, user_id: str) -> Iterator[Item]:
    yield from ((version, "", "") for (version,) in _keys(shard, backups.BACKUPS, user_id, int))
    yield from _keys(shard, backups.ROOM_KEYS, user_id, int, str, str)


def _settings(shard: Shard, user_id: str) -> Iterator[Item]:
    for room_id, kind, content in account_data.entries_since(shard, user_id, 0):
        is_translated = (room_id, kind) == (account_data.GLOBAL, PUSH_RULES)
        yield room_id, kind, None if is_translated else content
    yield from ((None, filter_id, None) for (filter_id,) in _keys(shard, FILTERS, user_id, str))


def _rules(shard: Shard, user_id: str) -> Iterator[Item]:
    if stored := account_data.read_account_data(shard, user_id, account_data.GLOBAL, PUSH_RULES):
        for rules in decode_object(stored)["global"].values():
            yield from ((rule["rule_id"],) for rule in rules if not rule["rule_id"].startswith("."))


def _state(shard: Shard, room_id: str) -> Iterator[Item]:
    if room := open_room(shard, room_id):
        yield from ((room.history.newest_name(key)[1],) for key, _ in room.state_items())


def _alias(shard: Shard, alias: str) -> Iterator[Item]:
    if found := ALIASES.get(shard, alias):
        yield (found.room_id,)


def _upload(shard: Shard, media_id: str) -> Iterator[Item]:
    if file := FILES.get(shard, medium := f"{shard.server_name}/{media_id}", ORIGINAL):
        marks = (bool(rows.get(shard, medium)) for rows in (QUARANTINED, PROTECTED))
        yield file.size, file.is_public, *marks


_LISTERS: dict[Kind, Lister] = {
    Kind.ACCOUNT: _account,
    Kind.PROFILE: _profile,
    Kind.SIGNING_KEYS: lambda shard, user_id: _keys(shard, SIGNING_KEYS, user_id, str),
    Kind.DEVICES: _devices,
    Kind.INBOX: lambda shard, user_id: _keys(shard, to_device.MESSAGES, user_id, str, int),
    Kind.BACKUPS: _backups,
    Kind.SETTINGS: _settings,
    Kind.RULES: _rules,
    Kind.PUSHERS: lambda shard, user_id: [pusher.id for pusher in read_pushers(shard, user_id)],
    Kind.STATE: _state,
    Kind.ALIAS: _alias,
    Kind.UPLOAD: _upload,
}
