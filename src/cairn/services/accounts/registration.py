"""Admitting new members: openly, by a token, or by the shared secret."""

import hmac
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import ClassVar

import msgspec

from cairn.accounts.lifecycle import check_name, create_account
from cairn.accounts.nonces import spend_nonce
from cairn.accounts.registration_tokens import HOME, SETTLE_USE, reserve_use, settle_use
from cairn.accounts.users import Account, read_account
from cairn.cluster.front import Front
from cairn.cluster.settings import Section
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.identifiers import fits_identifier, is_new_localpart, localpart_of
from cairn.rooms.actions.notices import notices_user
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.login import Login
from cairn.services.accounts.lost_names import refuse_lost_name
from cairn.services.accounts.passwords import hash_password
from cairn.services.accounts.seals import Seals

NONCE_LIFETIME_S = 60


class RegistrationSettings(Section, frozen=True):
    table: ClassVar[str] = "registration"

    open: bool = False
    """Let anyone register, with no token."""
    shared_secret: str = ""
    """Whoever knows this can create accounts, admins included. Empty turns that off."""


class TokenRefused(Exception):
    """The registration token is unknown, expired or used up."""


def new_user_id(front: Front, username: str | None) -> str:
    localpart = secrets.token_hex(8) if username is None else username.lower()
    user_id = f"@{localpart}:{front.server_name}"
    if not (is_new_localpart(localpart) and fits_identifier(user_id)):
        message = "A username has only a-z, 0-9 and ._=-/+, and a user ID at most 255 of them"
        raise MatrixError(400, "M_INVALID_USERNAME", message)
    if user_id == notices_user(front.server_name):
        raise MatrixError(400, "M_EXCLUSIVE", "That username is reserved for the server's notices")
    return user_id


async def require_available(front: Front, user_id: str) -> None:
    await front.cluster.call(check_name, user_id)


async def register(
    front: Front,
    user_id: str,
    password: str | None,
    login: Login | None,
    is_admin: bool = False,
    display_name: str | None = None,
    *,
    is_by_admin: bool = False,
) -> None:
    """Create an account. With no password, the `login` is the only way into it."""
    if not is_by_admin:
        await refuse_lost_name(front, user_id)
    account = Account(now_ms(), "" if password is None else await hash_password(password), is_admin)
    name = display_name or localpart_of(user_id)
    await front.cluster.call(
        create_account, user_id, account, name, login.device if login else None, is_by_admin
    )


@asynccontextmanager
async def spending_token(front: Front, token: str, user_id: str) -> AsyncIterator[None]:
    """The use is counted first, so that no fault admits too many. An unused one is returned."""
    call = front.cluster.call
    if not await call(reserve_use, HOME, token, user_id):
        raise TokenRefused
    try:
        yield
    except MatrixError:
        await call(settle_use, HOME, token, user_id, False)
        raise
    with suppress(Unavailable):  # The member must get their access token.
        await call(settle_use, HOME, token, user_id, True)


@runs(SETTLE_USE, in_order=False)
async def settle_interrupted(front: Front, task: Task) -> None:
    token, user_id, number = msgspec.msgpack.decode(task.details, type=tuple[str, str, int])
    has_account = await front.cluster.call(read_account, user_id) is not None
    await front.cluster.call(settle_use, HOME, token, user_id, has_account, number)


def new_nonce(front: Front) -> str:
    _shared_secret(front)
    return front.service(Seals).seal(b"nonce", secrets.token_bytes(12))


async def check_shared_secret(front: Front, nonce: str, fields: list[str], mac: str) -> None:
    """Accept, once, a MAC of a recent nonce and these fields."""
    secret = _shared_secret(front)
    serial = front.service(Seals).open(b"nonce", nonce, NONCE_LIFETIME_S)
    if serial is None:
        raise MatrixError(400, "M_UNKNOWN", "Unrecognised nonce")
    expected = hmac.new(secret, "\0".join([nonce, *fields]).encode(), "sha1").hexdigest()
    if any("\0" in f for f in fields) or not hmac.compare_digest(expected.encode(), mac.encode()):
        raise forbidden("The MAC is wrong")
    if not await front.cluster.call(spend_nonce, serial.hex()):
        raise MatrixError(400, "M_UNKNOWN", "Unrecognised nonce")


def _shared_secret(front: Front) -> bytes:
    secret = front.settings.of(RegistrationSettings).shared_secret
    if not secret:
        raise MatrixError(400, "M_UNKNOWN", "Shared-secret registration is not enabled")
    return secret.encode()
