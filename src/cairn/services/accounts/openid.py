"""Tokens with which a user proves who they are to a third party, and which grant nothing else."""

from cairn.accounts.sessions import ENDED, list_devices
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.services.accounts.authenticator import Requester, unknown_token
from cairn.services.accounts.seals import Seals
from cairn.services.bridges.front.registry import bridges_of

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
        has_session = await _has_session(front, user_id, incarnation, device_id)
        if account and has_session and not (account.is_deactivated or account.is_locked_by_admin):
            return user_id
    raise unknown_token()


async def _has_session(front: Front, user_id: str, incarnation: str, device_id: str) -> bool:
    if device := (await front.cluster.call(list_devices, user_id)).get(device_id):
        return device.generation != ENDED and device.incarnation == incarnation
    bridges = (await bridges_of(front)).by_id.values()
    return any(each.incarnation == incarnation and each.has_user(user_id) for each in bridges)
