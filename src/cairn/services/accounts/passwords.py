"""Hashing and checking passwords."""

import unicodedata

from argon2 import PasswordHasher
from argon2.exceptions import VerificationError

from cairn.accounts.sessions import list_devices
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, forbidden, invalid_param
from cairn.protocol.signing import SigningKey
from cairn.services.accounts.imported_passwords import is_imported, matches_imported
from cairn.services.accounts.limits import WRONG_PASSWORD, limit_everywhere, refund_everywhere
from cairn.services.accounts.threads import Threads

MAX_PASSWORD_LENGTH = 512

# OWASP's Argon2id profile. Each hash records its own costs, so these can rise later.
_HASHER = PasswordHasher(time_cost=2, memory_cost=19 << 10, parallelism=1)
_THREADS = Threads("passwords", count=2)


async def hash_password(password: str) -> str:
    if not password:
        raise MatrixError(400, "M_WEAK_PASSWORD", "The password is empty")
    if len(password) > MAX_PASSWORD_LENGTH:
        raise invalid_param(f"A password may have at most {MAX_PASSWORD_LENGTH} characters")
    return await _THREADS.run(lambda: _HASHER.hash(_normalised(password)))


async def check_password(
    front: Front, user_id: str, password: str, party: str = "", address: str = ""
) -> str | None:
    """The stored hash, if this is the user's password.

    Each `party` has its own count of wrong ones, so that strangers cannot lock the member out.
    """
    guesser = f"{user_id} {party}" if party else user_id
    account = await front.cluster.call(read_account, user_id)
    # Counted before the check, or guesses made at the same moment would all get through.
    # No call may come between this and the refund, as a client's hanging up would end it there.
    await limit_everywhere(front, WRONG_PASSWORD, guesser, address)
    if account is not None and account.is_locked:
        raise forbidden(
            "This name belongs to an account that was lost in a restore. "
            "If it is yours, ask an admin to set a password"
        )
    if account is None or not account.password_hash or len(password) > MAX_PASSWORD_LENGTH:
        return None
    if not await _THREADS.run(
        lambda: _matches(front, account.password_hash, _normalised(password))
    ):
        return None
    await refund_everywhere(front, WRONG_PASSWORD, guesser, address)
    return account.password_hash


async def check_sign_in(front: Front, user_id: str, password: str, address: str) -> str | None:
    party = await party_at(front, user_id, address)
    return await check_password(front, user_id, password, party, address)


async def party_at(front: Front, user_id: str, address: str) -> str:
    """The addresses at which the member's devices were last seen are one party."""
    devices = await front.cluster.call(list_devices, user_id)
    return "familiar" if any(device.seen_address == address for device in devices.values()) else ""


def _matches(front: Front, password_hash: str, password: str) -> bool:
    if is_imported(password_hash):
        key = SigningKey.from_text(front.server_name, front.key_file.read_text("utf-8-sig"))
        return matches_imported(password_hash, password, key)
    try:
        return _HASHER.verify(password_hash, password)
    except VerificationError:
        return False


def _normalised(password: str) -> str:
    """Keyboards differ in how they spell an accented letter."""
    return unicodedata.normalize("NFKC", password)
