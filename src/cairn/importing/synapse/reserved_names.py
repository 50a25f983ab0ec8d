"""Names that Synapse keeps from strangers, although no account has them.

A bridge's bot and the sender of notices are in rooms with no row in `users`. Whoever registered
such a name would get its rooms. So each gets an account to which nothing signs in.
"""

import re

from cairn.accounts.users import Account
from cairn.importing.shard.accounts import AccountCopy, copy_account
from cairn.importing.synapse.accounts import read_profile
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.writer import several_at_once

_STANDING = """SELECT EXISTS (SELECT FROM users WHERE name = %(user)s),
EXISTS (SELECT FROM room_memberships WHERE user_id = %(user)s AND sender = user_id)"""


async def reserve_name(copier: Copier, user_id: str) -> None:
    """A name that was only invited or banned stays free for its owner, unless a bridge has it."""
    config = copier.config
    [(has_account, has_acted)] = await copier.database.rows(_STANDING, user=user_id)
    is_of_bridge = any(re.match(pattern, user_id) for pattern in config.reserved_patterns)
    if not has_account and (has_acted or is_of_bridge or user_id in config.reserved_users):
        copy = AccountCopy(Account(0), await read_profile(copier, user_id), {}, 0)
        await copier.writer.write(copy_account, user_id, copy)


async def _reserve_configured(copier: Copier, _: str) -> None:
    await several_at_once(copier.config.reserved_users, lambda each: reserve_name(copier, each))


RESERVED_PARTS = (
    CopyPart("reserved names", "SELECT text 'all'", _reserve_configured),
    CopyPart(
        "members without accounts",
        "SELECT user_id FROM local_current_membership EXCEPT SELECT name FROM users",
        reserve_name,
    ),
)
