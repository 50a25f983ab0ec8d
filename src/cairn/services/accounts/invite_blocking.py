"""Obeying a member's block on invites. See "Invite permission" in the client-server API."""

from http import HTTPStatus

from cairn.accounts.account_data import GLOBAL, read_account_data
from cairn.accounts.ignoring import INVITE_PERMISSION, blocks_invites
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions.notices import notices_user


async def has_block(front: Front, user_id: str) -> bool:
    stored = await front.cluster.call(read_account_data, user_id, GLOBAL, INVITE_PERMISSION)
    return blocks_invites(stored)


def passes_block(sender: str, invitee: str) -> bool:
    """A notice from the member's own server needs an invite to reach them."""
    return sender == notices_user(server_of(invitee))


async def refuse_blocked_invite(front: Front, sender: str, invitee: str) -> None:
    if not passes_block(sender, invitee) and await has_block(front, invitee):
        raise MatrixError(HTTPStatus.FORBIDDEN, "M_INVITE_BLOCKED", f"{invitee} takes no invites")
