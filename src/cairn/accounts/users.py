"""The record that makes a user ID a member of this server."""

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import MatrixError, not_found


class Sanctions(msgspec.Struct, array_like=True, frozen=True):
    is_suspended: bool = False
    is_locked: bool = False


class Account(msgspec.Struct, array_like=True):
    created_ms: int
    password_hash: str = ""
    """Empty if no password signs in."""
    is_admin: bool = False
    is_deactivated: bool = False
    taken_after_ms: int = 0
    """If no admin vouches for it, and a restore came first: when. See `lost_names`."""
    is_locked: bool = False
    """It took a lost account's name. Nothing signs in until an admin sets a password."""
    is_erased: bool = False
    is_suspended: bool = False
    is_locked_by_admin: bool = False

    @property
    def sanctions(self) -> Sanctions:
        return Sanctions(self.is_suspended, self.is_locked_by_admin)


ACCOUNTS = Records(
    90, "accounts", Account, Retention(Keep.FLOOR, "For ever, so that no name is used twice.")
)
REOPENINGS = Records(1540, "reopenings", int, Retention(Keep.FLOOR, "A row a reopened account."))
"""How often, since 0.7.0. A restore tells by it that an account may have changed hands."""


@operation("accounts.read_account")
def read_account(shard: Shard, user_id: str) -> Account | None:
    return ACCOUNTS.get(shard, user_id)


def require_account(shard: Shard, user_id: str) -> Account:
    account = ACCOUNTS.get(shard, user_id)
    if account is None:
        raise not_found("There is no such user")
    return account


def is_deactivated(shard: Shard, user_id: str) -> bool:
    account = ACCOUNTS.get(shard, user_id)
    return account is not None and account.is_deactivated


def refuse_if_deactivated(shard: Shard, user_id: str) -> None:
    """For a write whose request was authenticated before the account closed."""
    if is_deactivated(shard, user_id):
        raise MatrixError(403, "M_USER_DEACTIVATED", "This account has been deactivated")


def account_locked() -> MatrixError:
    """A soft logout, so that the client keeps its token and its encryption keys."""
    return MatrixError(401, "M_USER_LOCKED", "This account has been locked", {"soft_logout": True})


def account_suspended() -> MatrixError:
    return MatrixError(403, "M_USER_SUSPENDED", "You cannot do this while you are suspended")
