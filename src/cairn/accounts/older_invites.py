"""Ended invites for which a membership's row has no more space. A late copy must not show again.

The server whose invite has pushed one out of that row pays for it, as for an invite.
"""

from functools import partial

from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import deletes
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import INVITES, STRANGERS, BudgetClass
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of

ROWS_BYTES = 64
"""About what both rows take beside the names in their keys."""

_LIKE_AN_INVITE = Retention(Keep.EXPIRES, "For the class's lifetime.", (INVITES, STRANGERS))
OLDER_INVITES = Records(1601, "older invites", bool, _LIKE_AN_INVITE)
"""By user, room and event ID."""
BY_PAYER = Records(1602, "older invites by sender", int, _LIKE_AN_INVITE)
"""By class, owner, and then the same: when it was stored."""


def has(shard: Shard, user_id: str, room_id: str, event_id: str) -> bool:
    return bool(OLDER_INVITES.get(shard, user_id, room_id, event_id))


def add(shard: Shard, payer: Payer, user_id: str, room_id: str, event_id: str) -> None:
    if not has(shard, *(names := (user_id, room_id, event_id))):
        OLDER_INVITES.put(shard, *names, value=True)
        BY_PAYER.put(shard, payer.class_name, payer.owner, *names, value=stamp_ms(shard))
        payer.charge(shard, _size(payer, *names))


def _size(payer: Payer, *names: str) -> int:
    return ROWS_BYTES + len(payer.owner) + 2 * len("".join(names).encode())


def _expire(budget_class: BudgetClass, shard: Shard, owner: str, before_ms: int) -> None:
    payer = Payer(budget_class.name, owner)
    for key, _ in BY_PAYER.under(shard, budget_class.name, owner):
        names = parts_of(key, str, str, str)
        stored_ms = BY_PAYER.get(shard, budget_class.name, owner, *names)
        if stored_ms is not None and stored_ms < before_ms:
            OLDER_INVITES.delete(shard, *names)
            BY_PAYER.delete(shard, budget_class.name, owner, *names)
            payer.charge(shard, -_size(payer, *names))
        shard.pause()


for _each in (INVITES, STRANGERS):
    deletes(_each)(partial(_expire, _each))
