"""Giving a device its access token."""

import secrets
import string
from typing import Annotated

import msgspec

from cairn.accounts.devices import NewDevice, sign_in
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.services.accounts.passwords import check_password
from cairn.services.accounts.tokens import hash_token, new_token
from cairn.services.front import Front

DEVICE_ID_LENGTH = 10

DeviceId = Annotated[str, msgspec.Meta(max_length=255)]
DeviceName = Annotated[str, msgspec.Meta(max_length=255)]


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

    def reply(self) -> JsonObject:
        return {
            "user_id": self.user_id,
            "access_token": self.token,
            "device_id": self.device.device_id,
            "home_server": server_of(self.user_id),
        }


def user_id_for(front: Front, name: str) -> str:
    """The user whom someone means by a username or a user ID, typed in any case."""
    localpart, _, server = name.removeprefix("@").partition(":")
    user_id = f"@{localpart.lower()}:{front.server_name}"
    if server.lower() not in ("", front.server_name.lower()) or not is_user_id(user_id):
        raise forbidden("Invalid username or password")
    return user_id


async def log_in(front: Front, login: Login, password: str) -> None:
    password_hash = await check_password(front, login.user_id, password)
    if password_hash is None:
        raise forbidden("Invalid username or password")
    await front.cluster.call(sign_in, login.user_id, login.device, password_hash)


def _new_device_id() -> str:
    return "".join(secrets.choice(string.ascii_uppercase) for _ in range(DEVICE_ID_LENGTH))
