"""After a fault, `/createRoom` waits for its invites for as long as a task gets on with them."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.runtime.errors import Unavailable
from cairn.services.rooms import first_invites


@pytest.mark.parametrize("stuck", [0, 3])
async def test_the_reply_waits_while_invites_go_out(monkeypatch, stuck):
    invitees = [f"@guest{number}:far.test" for number in range(10)]
    owed, loop = dict.fromkeys(invitees), asyncio.get_running_loop()
    now = loop.time()

    async def fail(*_, **__):
        raise Unavailable("moved")

    async def call(*_):
        nonlocal now
        now += first_invites.CALL_PATIENCE_S / 3
        if len(owed) > stuck:
            owed.popitem()
        return owed

    front = SimpleNamespace(cluster=SimpleNamespace(call=call))
    with monkeypatch.context() as patch:
        patch.setattr(loop, "time", lambda: now)
        patch.setattr(first_invites, "_send", fail)
        patch.setattr(first_invites, "POLL_S", 0)
        await first_invites.invite_all(front, "!a:home.test", None, invitees, are_stored=True)
    assert len(owed) == stuck


async def test_the_reply_waits_for_an_invite_that_the_task_has_begun(monkeypatch):
    guest = "@guest:far.test"
    polls = [{guest: None}, {}]

    async def call(operation, *_):
        if operation is first_invites.read_account:
            return SimpleNamespace(is_deactivated=False, sanctions=first_invites.Sanctions())
        return polls.pop(0) if operation is first_invites.owed_invites else False

    monkeypatch.setattr(first_invites, "POLL_S", 0)
    front = SimpleNamespace(cluster=SimpleNamespace(call=call))
    inviter = first_invites.Inviter("@ada:home.test", False)
    await first_invites.invite_all(front, "!a:home.test", inviter, [guest], are_stored=True)
    assert polls == []
