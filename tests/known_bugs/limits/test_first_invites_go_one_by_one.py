"""A new room has ten invites for one server, which takes 0.15 of the reply's deadline for each,
however many it is sent at once. The control has three.
"""

import asyncio
from types import SimpleNamespace

from cairn.accounts.users import Account, read_account
from cairn.rooms.actions.first_invites import Inviter, begin_invite
from cairn.services.rooms import first_invites
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("first-invite-follows-reply")
async def test_a_new_room_has_its_invites_at_the_reply(monkeypatch):
    async def sign(_front, _sender, _room_id, invitee, *_):
        nonlocal now
        due = now + 0.15 * first_invites.CALL_PATIENCE_S
        for _ in range(50):  # Whatever is sent beside it begins in these turns of the loop.
            await asyncio.sleep(0)
        now = max(now, due)
        signed.append(invitee)

    async def call(operation, *_):
        return Account(0) if operation is read_account else operation is begin_invite

    invitees, signed = [f"@guest{n}:far.test" for n in range(3 if CONTROL else 10)], []
    front, loop = SimpleNamespace(cluster=SimpleNamespace(call=call)), asyncio.get_running_loop()
    now, inviter = loop.time(), Inviter("@ada:home.test", False)
    with monkeypatch.context() as patch:
        patch.setattr(loop, "time", lambda: now)
        patch.setattr(first_invites, "change_membership", sign)
        await first_invites.invite_all(front, "!a:home.test", inviter, invitees, are_stored=True)
    verdict(len(invitees), len(signed), len(signed) == len(invitees))
