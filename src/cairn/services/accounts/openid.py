"""Tokens with which a user proves who they are to a third party, and which grant nothing else."""

from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.services.accounts.authenticator import unknown_token
from cairn.services.accounts.seals import Seals

LIFETIME_S = 3600


def issue(front: Front, user_id: str) -> str:
    return front.service(Seals).seal(b"openid", user_id.encode())


async def holder_of(front: Front, token: str) -> str:
    if note := front.service(Seals).open(b"openid", token, LIFETIME_S):
        account = await front.cluster.call(read_account, note.decode())
        if account is not None and not account.is_deactivated:
            return note.decode()
    raise unknown_token()
