"""After a fault, `/createRoom` waits for the invites that a task sends, but not for ever."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.runtime.errors import Unavailable
from cairn.services.rooms import first_invites


async def owed_at_the_reply(monkeypatch, count):
    invitees = [f"@guest{number}:far.test" for number in range(count)]
    owed, loop = list(invitees), asyncio.get_running_loop()
    now = loop.time()

    async def fail(*_, **__):
        raise Unavailable("moved")

    async def call(*_):
        nonlocal now
        for _ in range(3):  # A timeout that is due takes these turns of the loop to arrive.
            await asyncio.sleep(0)
        now += first_invites.CALL_PATIENCE_S * 0.3
        owed.pop()
        return bool(owed)

    front = SimpleNamespace(cluster=SimpleNamespace(call=call))
    with monkeypatch.context() as patch:
        patch.setattr(loop, "time", lambda: now)
        patch.setattr(first_invites, "_send", fail)
        patch.setattr(first_invites, "POLL_S", 0)
        await first_invites.invite_all(front, "!a:home.test", None, invitees, are_stored=True)
    return len(owed)


@pytest.mark.parametrize(("count", "left"), [(3, 0), (10, 6)])
async def test_the_wait_has_one_deadline(monkeypatch, count, left):
    assert await owed_at_the_reply(monkeypatch, count) == left


async def test_the_reply_waits_for_an_invite_that_the_task_has_begun(monkeypatch):
    guest = "@guest:far.test"
    polls = [True, False]

    async def call(operation, *_):
        if operation is first_invites.read_account:
            return SimpleNamespace(is_deactivated=False, sanctions=first_invites.Sanctions())
        return polls.pop(0) if operation is first_invites.awaits_invites else False

    monkeypatch.setattr(first_invites, "POLL_S", 0)
    front = SimpleNamespace(cluster=SimpleNamespace(call=call))
    inviter = first_invites.Inviter("@ada:home.test", False)
    await first_invites.invite_all(front, "!a:home.test", inviter, [guest], are_stored=True)
    assert polls == []
