"""The names of accounts that a restore has lost, which rooms still list as members.

Whoever registered one would get its rooms, so registration is closed until the operator opens it.
They may not know every name. A room can show one at any time: when it catches up, or when a member
joins it again. So a name is refused once it is known, and an account that took it earlier is
locked. Only an admin can give such a name out again.

Whoever took it may be the owner. So the lock destroys nothing that is theirs: their devices get a
soft logout, and what they stored stays until the admin has said whether to trust it.
"""

import logging

from cairn.accounts.cross_signing import forget_signing_keys
from cairn.accounts.devices import suspend_devices
from cairn.accounts.memberships import memberships_of
from cairn.accounts.sessions import ENDED, list_devices
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.restores import Restore, last_restore
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import MatrixError, forbidden

logger = logging.getLogger(__name__)

LOST_NAMES = Records(
    216, "names of lost accounts", bool, Retention(Keep.FLOOR, "A row for each that a room shows.")
)
LOCKED_OUT = Records(
    247, "tokens ended by a lock", bool, Retention(Keep.FLOOR, "Those of a locked account, once.")
)
"""Only 0.5.0 wrote these. Its lock deleted the devices."""
REOPENED = Records(240, "reopened registration", Restore, Retention(Keep.FLOOR, "One row a shard."))


@operation("accounts.lost_names.note_acted", is_postable=True)
def note_acted(shard: Shard, user_id: str, at_ms: int) -> None:
    """An event that we signed before the last restore shows that an account had this name.

    `at_ms` is its date, or 0 if we did not write that.
    """
    account, restore = ACCOUNTS.get(shard, user_id), last_restore(shard)
    if account is None:
        LOST_NAMES.put(shard, user_id, value=True)
        return
    is_newer = restore is not None and account.taken_after_ms == restore.restored_ms
    if (is_newer or 0 < at_ms < account.taken_after_ms) and not account.is_locked:
        account.is_locked, account.password_hash = True, ""
        ACCOUNTS.put(shard, user_id, value=account)
        logger.warning(
            "%s is locked: it was registered under the name of an account that a restore lost. "
            "Set a password for its owner with the admin API's reset_password, and say with "
            "keep_data whether what the account has stored is the owner's",
            user_id,
        )
        # Their private halves may be a stranger's, and the owner's devices would be judged by them.
        forget_signing_keys(shard, user_id)
        suspend_devices(shard, user_id)


@operation("accounts.soft_logout_reason")
def soft_logout_reason(shard: Shard, user_id: str, token_hash: bytes) -> str | None:
    """If a restore or a lock has ended this token."""
    devices = list_devices(shard, user_id).values()
    device = next((each for each in devices if token_hash in each.token_hashes()), None)
    if (device and device.generation == ENDED) or LOCKED_OUT.get(shard, user_id, token_hash.hex()):
        return "This account was locked, as a restore lost one of the same name. Ask an admin"
    if device and not device.is_signed_in(shard):
        return "The server was restored from a backup. Sign in again"
    return None


def is_registration_closed(shard: Shard) -> bool:
    restore = last_restore(shard)
    return restore is not None and restore.closes_registration and REOPENED.get(shard) != restore


@operation("accounts.reopen_registration")
def reopen_registration(shard: Shard, index: int) -> None:
    if restore := last_restore(shard):
        REOPENED.put(shard, value=restore)


def refuse_if_lost(shard: Shard, user_id: str) -> None:
    for _, held in memberships_of(shard, user_id):
        # Any server can send an invite to any name from a room that we are not in.
        if held.room_position:
            raise _lost_name()
        shard.pause()
    if LOST_NAMES.get(shard, user_id):
        raise _lost_name()
    if is_registration_closed(shard):
        raise forbidden(
            "Registration is closed, as this server was restored from a backup. "
            "Ask an admin to create the account"
        )


def _lost_name() -> MatrixError:
    return MatrixError(
        400,
        "M_USER_IN_USE",
        "That username may belong to an account that was lost in a restore. "
        "Choose another, or ask an admin to create it again",
    )
