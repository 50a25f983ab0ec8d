"""Tokens with which a user proves who they are to a third party, and which grant nothing else."""

from cairn.accounts.sessions import ENDED, list_devices
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.services.accounts.authenticator import Requester, unknown_token
from cairn.services.accounts.seals import Seals

LIFETIME_S = 3600


def issue(front: Front, who: Requester) -> str:
    note = f"{who.user_id}\0{who.incarnation}/{who.device_id}"
    return front.service(Seals).seal(b"openid", note.encode())


async def holder_of(front: Front, token: str) -> str:
    """A token ends with the session that asked for it."""
    if note := front.service(Seals).open(b"openid", token, LIFETIME_S):
        user_id, _, session = note.decode().partition("\0")
        incarnation, _, device_id = session.partition("/")
        account = await front.cluster.call(read_account, user_id)
        device = (await front.cluster.call(list_devices, user_id)).get(device_id)
        has_session = (
            device is not None and device.generation != ENDED and device.incarnation == incarnation
        )
        if account and has_session and not (account.is_deactivated or account.is_locked_by_admin):
            return user_id
    raise unknown_token()
