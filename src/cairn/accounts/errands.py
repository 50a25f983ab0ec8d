"""Work that a change to an account leaves for a front, such as updating each of its rooms.

An errand is committed with its cause, and stays until a front has finished it. So it is done at
least once, whichever process dies.
"""

from itertools import islice

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.topics import Topic, key_on_shard

PAGE = 256
LEAVE_ROOMS, SPREAD_PROFILE, FOLLOW_JOIN = "leave rooms", "spread profile", "follow join"
CHECK_INVITE, RETRY_HANDSHAKE = "check an invite", "retry a handshake"
MAX_OPTIONAL = 64


class Errand(msgspec.Struct, array_like=True, frozen=True):
    kind: str
    user_id: str
    details: bytes = b""
    number: int = 0
    """Given when it is added. It rises."""


ERRANDS = Records(113, "account errands", Errand, Retention(Keep.QUEUE, "Until done.", (WORKING,)))
DOORBELL = Topic("errands", bool, lambda shard, _: True)
"""Rings whenever a shard may have errands."""


def add_errand(shard: Shard, errand: Errand) -> None:
    number = shard.next_position()
    ERRANDS.put(shard, number, value=msgspec.structs.replace(errand, number=number))
    DOORBELL.publish(shard, key_on_shard(shard.index, shard.host.shard_count), True)


def offer_errand(shard: Shard, user_id: str, kind: str, details: bytes) -> bool:
    """False if so many of its kind wait that it would crowd the others out."""
    alike = sum(each.kind == kind for _, each in islice(ERRANDS.under(shard), 4 * PAGE))
    if alike < MAX_OPTIONAL:
        add_errand(shard, Errand(kind, user_id, details))
    return alike < MAX_OPTIONAL


@operation("accounts.pending_errands")
def pending_errands(shard: Shard, index: int, after: int) -> list[Errand]:
    return [errand for _, errand in islice(ERRANDS.under(shard, start=(after + 1,)), PAGE)]


@operation("accounts.finish_errand")
def finish_errand(shard: Shard, user_id: str, number: int) -> bool:
    """False if it was finished before."""
    if ERRANDS.get(shard, number) is None:
        return False
    ERRANDS.delete(shard, number)
    return True
