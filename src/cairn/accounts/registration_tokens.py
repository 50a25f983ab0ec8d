"""Tokens that admit new members while registration is closed. They all live on one shard."""

import msgspec

from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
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


@operation("accounts.list_tokens")
def list_tokens(shard: Shard, index: int) -> list[RegistrationToken]:
    return [token for _, token in TOKENS.under(shard)]


@operation("accounts.has_valid_token")
def has_valid_token(shard: Shard, index: int, text: str | None) -> bool:
    """Whether this token, or with None any token, would admit someone."""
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
    token.completed += uses
    TOKENS.put(shard, text, value=token)
    return True
