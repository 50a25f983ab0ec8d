"""The names of accounts that a restore has lost, which rooms still list as members.

Whoever registered one would get its rooms. A room can show one at any time: when it catches up, or
when a member joins it again. So a name is refused once it is known, and an account that took it
earlier is locked. Only an admin can give such a name out again.

Whoever took it may be the owner. So the lock destroys nothing that is theirs: their devices get a
soft logout, and what they stored stays until the admin has said whether to trust it.
"""

import logging

from cairn.accounts.cross_signing import forget_signing_keys
from cairn.accounts.devices import remove_other_devices
from cairn.accounts.memberships import memberships_of
from cairn.accounts.sessions import list_devices
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.restores import last_restore
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import MatrixError

logger = logging.getLogger(__name__)

LOST_NAMES = Records(
    216, "names of lost accounts", bool, Retention(Keep.FLOOR, "A row for each that a room shows.")
)
LOCKED_OUT = Records(
    247, "tokens ended by a lock", bool, Retention(Keep.FLOOR, "Those of a locked account, once.")
)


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
        _note_tokens(shard, user_id)
        remove_other_devices(shard, user_id, None)


@operation("accounts.was_locked_out")
def was_locked_out(shard: Shard, user_id: str, token_hash: bytes) -> bool:
    return LOCKED_OUT.get(shard, user_id, token_hash.hex()) is not None


def _note_tokens(shard: Shard, user_id: str) -> None:
    for device in list_devices(shard, user_id).values():
        hashes = [device.token_hash]
        if renewal := device.renewal:
            hashes += [renewal.token_hash, renewal.earlier_hash, *renewal.replaced_hashes]
        for token_hash in filter(None, hashes):
            LOCKED_OUT.put(shard, user_id, token_hash.hex(), value=True)


def refuse_if_lost(shard: Shard, user_id: str) -> None:
    for _, held in memberships_of(shard, user_id):
        # Any server can send an invite to any name from a room that we are not in.
        if held.room_position:
            raise _lost_name()
        shard.pause()
    if LOST_NAMES.get(shard, user_id):
        raise _lost_name()


def _lost_name() -> MatrixError:
    return MatrixError(
        400,
        "M_USER_IN_USE",
        "That username may belong to an account that was lost in a restore. "
        "Choose another, or ask an admin to create it again",
    )
