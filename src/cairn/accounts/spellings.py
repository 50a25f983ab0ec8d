"""Imported accounts with capitals in their IDs, which their owners may type in any case."""

from cairn.accounts.users import ACCOUNTS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

SPELLINGS = Records(
    592, "user IDs with capitals", list[str], Retention(Keep.FLOOR, "A row for each such account.")
)
"""On the shard of the ID with its localpart in lower case."""


@operation("accounts.add_spelling")
def add_spelling(shard: Shard, lowered: str, user_id: str) -> None:
    SPELLINGS.put(shard, lowered, value=sorted({user_id, *(SPELLINGS.get(shard, lowered) or ())}))


@operation("accounts.account_meant")
def account_meant(shard: Shard, lowered: str, typed: str) -> str:
    """Of accounts that differ only in case, one with capitals must be typed exactly."""
    spellings = SPELLINGS.get(shard, lowered) or []
    if typed in spellings:
        return typed
    is_only = len(spellings) == 1 and ACCOUNTS.get(shard, lowered) is None
    return spellings[0] if is_only else lowered
