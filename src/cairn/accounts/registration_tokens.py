"""Tokens that admit new members while registration is closed. They all live on one shard."""

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.errors import invalid_param, not_found
from cairn.runtime.clock import now_ms

HOME = 0


class RegistrationToken(msgspec.Struct):
    token: str
    uses_allowed: int | None
    expiry_time: int | None
    completed: int = 0

    def is_valid(self) -> bool:
        has_uses = self.uses_allowed is None or self.completed < self.uses_allowed
        return has_uses and (self.expiry_time is None or now_ms() < self.expiry_time)


TOKENS = Records(
    115, "registration tokens", RegistrationToken, Retention(Keep.FLOOR, "Until deleted.")
)
PENDING = Records(
    1203, "pending registrations", tuple[int, int], Retention(Keep.QUEUE, "Minutes.", (WORKING,))
)
"""By token and user, for a use that is counted: its open requests, and the newest's number."""
SETTLE_USE = "settle the use of a registration token"
SETTLE_AFTER_S = 600.0
"""Far longer than a request can last."""


@operation("accounts.list_tokens")
def list_tokens(shard: Shard, index: int) -> list[RegistrationToken]:
    return [token for _, token in TOKENS.under(shard)]


@operation("accounts.has_valid_token")
def has_valid_token(shard: Shard, index: int, text: str | None) -> bool:
    """Whether this token, or with None any token, would admit someone."""
    if text is None and next(PENDING.under(shard), None):
        return True
    tokens = list_tokens(shard, index) if text is None else [TOKENS.get(shard, text)]
    return any(token and token.is_valid() for token in tokens)


@operation("accounts.read_token")
def read_token(shard: Shard, index: int, text: str) -> RegistrationToken:
    token = TOKENS.get(shard, text)
    if token is None:
        raise not_found("There is no such registration token")
    return token


@command("accounts.add_token")
def add_token(shard: Shard, index: int, token: RegistrationToken) -> None:
    if TOKENS.get(shard, token.token) is not None:
        raise invalid_param("That token already exists")
    TOKENS.put(shard, token.token, value=token)


@command("accounts.change_token")
def change_token(
    shard: Shard, index: int, text: str, limits: dict[str, int | None]
) -> RegistrationToken:
    token = msgspec.structs.replace(read_token(shard, index, text), **limits)
    TOKENS.put(shard, text, value=token)
    return token


@command("accounts.delete_token")
def delete_token(shard: Shard, index: int, text: str) -> None:
    TOKENS.delete(shard, read_token(shard, index, text).token)


@command("accounts.count_use")
def count_use(shard: Shard, index: int, text: str, uses: int) -> bool:
    """Spend a use, or with -1 give one back. False if there is none to spend."""
    token = TOKENS.get(shard, text)
    if token is None or (uses > 0 and not token.is_valid()):
        return False
    token.completed = max(0, token.completed + uses)
    TOKENS.put(shard, text, value=token)
    return True


@command("accounts.reserve_use")
def reserve_use(shard: Shard, index: int, text: str, user_id: str) -> bool:
    """All requests for one name share a use, since only one of them can make the account."""
    requests, _ = PENDING.get(shard, text, user_id) or (0, 0)
    if (token := TOKENS.get(shard, text)) is None:
        return False
    token.completed -= bool(requests)
    if not token.is_valid():
        return False
    if not requests:
        count_use(shard, index, text, 1)
    PENDING.put(shard, text, user_id, value=(requests + 1, number := shard.next_position()))
    here, use = key_on_shard(index, shard.host.shard_count), (text, user_id, number)
    schedule_task(shard, Task(SETTLE_USE, here, msgspec.msgpack.encode(use)), SETTLE_AFTER_S)
    return True


@command("accounts.settle_use")
def settle_use(
    shard: Shard, index: int, text: str, user_id: str, has_account: bool, last: int = 0
) -> None:
    """End one request, or all of them if the newest has the number `last`."""
    requests, number = PENDING.get(shard, text, user_id) or (0, 0)
    if not requests or last not in (0, number):
        return
    if has_account or last or requests == 1:
        PENDING.delete(shard, text, user_id)
        if not has_account:
            count_use(shard, index, text, -1)
    else:
        PENDING.put(shard, text, user_id, value=(requests - 1, number))
