"""Giving a device its access token."""

import secrets
import string
from typing import Annotated, ClassVar

import msgspec

from cairn.accounts.devices import NewDevice, sign_in
from cairn.accounts.refreshing import refresh_session
from cairn.accounts.sessions import Renewal
from cairn.accounts.spellings import account_meant
from cairn.cluster.front import Front
from cairn.cluster.restores import lost_times
from cairn.cluster.settings import Seconds, Section
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.runtime.clock import now_ms
from cairn.services.accounts.authenticator import refusal_of, refuse_if_suspended, unknown_token
from cairn.services.accounts.passwords import check_sign_in
from cairn.services.accounts.tokens import client_mark_in, hash_token, new_token, user_named_in

DEVICE_ID_LENGTH = 10
_HOUR = Seconds(3600)

DeviceId = Annotated[str, msgspec.Meta(max_length=255)]
DeviceName = Annotated[str, msgspec.Meta(max_length=255)]


class SessionSettings(Section, frozen=True):
    table: ClassVar[str] = "sessions"

    refresh_after: Seconds = _HOUR
    """How long an access token lasts, if its client asked for a refresh token."""


class Login:
    """A token and the device that it will belong to, once the user's shard has been told."""

    def __init__(
        self, user_id: str, address: str, device_id: str | None = None, name: str | None = None
    ) -> None:
        self.user_id = user_id
        self.token = new_token(user_id)
        self.device = NewDevice(
            device_id or _new_device_id(), hash_token(self.token), name, address
        )
        self._refresh_fields: JsonObject = {}

    def make_refreshable(self, front: Front, client_mark: str = "") -> None:
        self.device.renewal, self._refresh_fields = _new_renewal(front, self.user_id, client_mark)

    def reply(self) -> JsonObject:
        return {
            "user_id": self.user_id,
            "access_token": self.token,
            "device_id": self.device.device_id,
            "home_server": server_of(self.user_id),
            **self._refresh_fields,
        }


async def user_id_for(front: Front, name: str) -> str:
    """The user whom someone means by a username or a user ID, typed in any case."""
    localpart, _, server = name.removeprefix("@").partition(":")
    user_id = f"@{localpart.lower()}:{front.server_name}"
    if server.lower() not in ("", front.server_name.lower()) or not is_user_id(user_id):
        raise forbidden("Invalid username or password")
    return await front.cluster.call(account_meant, user_id, f"@{localpart}:{front.server_name}")


async def log_in(front: Front, login: Login, password: str) -> None:
    password_hash = await check_sign_in(front, login.user_id, password, login.device.address)
    if password_hash is None:
        raise forbidden("Invalid username or password")
    await front.cluster.call(sign_in, login.user_id, login.device, password_hash)


async def refresh(front: Front, refresh_token: str) -> JsonObject:
    if (user_id := user_named_in(refresh_token, front.server_name)) is None:
        raise unknown_token()
    renewal, fields = _new_renewal(front, user_id, client_mark_in(refresh_token))
    token, presented = new_token(user_id), hash_token(refresh_token)
    if not await front.cluster.call(
        refresh_session, user_id, presented, hash_token(token), renewal
    ):
        restores = await front.cluster.call(lost_times, user_id)
        await refuse_if_suspended(front, user_id, presented, next(iter(restores), None))
        raise refusal_of(refresh_token, *restores)
    return {"access_token": token, **fields}


def _new_renewal(front: Front, user_id: str, client_mark: str) -> tuple[Renewal, JsonObject]:
    """What the shard keeps of a new refresh token, and what the client is told."""
    token = new_token(user_id, client_mark)
    lifetime_ms = int(front.settings.of(SessionSettings).refresh_after * 1000)
    fields = {"refresh_token": token, "expires_in_ms": lifetime_ms}
    return Renewal(hash_token(token), now_ms() + lifetime_ms), fields


def _new_device_id() -> str:
    return "".join(secrets.choice(string.ascii_uppercase) for _ in range(DEVICE_ID_LENGTH))
