"""Listing a shard's accounts for the server's admins."""

import msgspec

from cairn.accounts.profiles import PROFILES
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


class Search(msgspec.Struct, array_like=True):
    in_user_id: str
    in_name: str
    """Part of the username or the display name."""
    with_deactivated: bool
    admins: bool | None

    def matches(self, member: Member) -> bool:
        names = f"{localpart_of(member.name)}\n{member.displayname or ''}"
        return (
            self.in_user_id.lower() in member.name
            and self.in_name.lower() in names.lower()
            and (self.with_deactivated or not member.deactivated)
            and self.admins in (None, member.admin)
        )


@operation("accounts.read_member")
def read_member(shard: Shard, user_id: str) -> Member:
    return _member(shard, user_id, require_account(shard, user_id))


@operation("accounts.find_members")
def find_members(shard: Shard, index: int, search: Search, limit: int) -> tuple[list[Member], int]:
    """The first matches in order of user ID, and how many there are in all."""
    first: list[Member] = []
    total = 0
    for key, account in ACCOUNTS.under(shard):
        if search.matches(member := _member(shard, parts_of(key, str)[0], account)):
            total += 1
            if total <= limit:
                first.append(member)
        shard.pause()
    return first, total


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
        locked=account.is_locked,
    )
