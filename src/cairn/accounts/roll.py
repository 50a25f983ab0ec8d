"""Listing a shard's accounts for the server's admins."""

from collections.abc import Iterable

import msgspec

from cairn.accounts.profiles import PROFILES
from cairn.accounts.sessions import list_devices
from cairn.accounts.users import ACCOUNTS, Account, require_account
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.protocol.canonical import decode_object
from cairn.protocol.identifiers import localpart_of


class Member(msgspec.Struct):
    """The fields have the names that admin tools expect."""

    name: str
    displayname: str | None
    avatar_url: str | None
    admin: bool
    deactivated: bool
    creation_ts: int
    is_guest: bool = False
    locked: bool = False
    shadow_banned: bool = False
    user_type: str | None = None
    suspended: bool = False
    erased: bool = False
    last_seen_ts: int | None = None


class Search(msgspec.Struct, array_like=True):
    in_user_id: str
    in_name: str
    """Part of the username or the display name."""
    with_deactivated: bool
    admins: bool | None
    order_by: str = "name"
    """A field of `Member`."""
    backwards: bool = False
    with_locked: bool = False

    def first(self, members: Iterable[Member], count: int) -> list[Member]:
        """Members who are equal in the order go by their IDs, and no value comes before any."""

        def value(member: Member) -> tuple[object, ...]:
            return () if (found := getattr(member, self.order_by)) is None else (found,)

        by_name = sorted(members, key=lambda member: member.name)
        return sorted(by_name, key=value, reverse=self.backwards)[:count]

    def matches(self, member: Member) -> bool:
        names = f"{localpart_of(member.name)}\n{member.displayname or ''}"
        return (
            self.in_user_id.lower() in member.name
            and self.in_name.lower() in names.lower()
            and (self.with_deactivated or not member.deactivated)
            and (self.with_locked or not member.locked)
            and self.admins in (None, member.admin)
        )


@operation("accounts.read_member")
def read_member(shard: Shard, user_id: str) -> Member:
    return _member(shard, user_id, require_account(shard, user_id))


@operation("accounts.find_members")
def find_members(shard: Shard, index: int, search: Search, limit: int) -> tuple[list[Member], int]:
    """The first matches in the search's order, and how many there are in all."""
    found = []
    for key, account in ACCOUNTS.under(shard):
        if search.matches(member := _member(shard, parts_of(key, str)[0], account)):
            found.append(member)
        shard.pause()
    return search.first(found, limit), len(found)


def _member(shard: Shard, user_id: str, account: Account) -> Member:
    profile = decode_object(PROFILES.get(shard, user_id) or b"{}")
    name, avatar = profile.get("displayname"), profile.get("avatar_url")
    return Member(
        user_id,
        name,
        avatar,
        account.is_admin,
        account.is_deactivated,
        account.created_ms,
        locked=account.is_locked or account.is_locked_by_admin,
        suspended=account.is_suspended,
        erased=account.is_erased,
        last_seen_ts=max((d.seen_ms for d in list_devices(shard, user_id).values()), default=None),
    )
