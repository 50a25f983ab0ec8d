"""`/createRoom` waits while invites are being answered. Time is counted in its own polls."""

import asyncio
from itertools import count

import pytest

from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account
from cairn.federation.errors import Refused, Unreachable
from cairn.protocol.errors import MatrixError, retry_later
from cairn.rooms.actions.first_invites import awaits_invites, count_invited, owed_invites
from cairn.runtime.errors import Unavailable
from cairn.services.rooms import first_invites
from cairn.services.rooms.creation import NewRoom, create_room
from tests.accounts.test_joins_that_overlap_changes import ADA
from tests.actions.test_interrupted_requests import front, no_head_start

__all__ = ["front", "no_head_start"]

pytestmark = pytest.mark.usefixtures("no_head_start")
GUESTS, SILENT_POLLS = [f"@guest{number}:cairn.test" for number in range(24)], 60


@pytest.fixture
async def create(front, monkeypatch):
    """Each invite takes `polls`, and then fails as `fail` says. Gives how many the room has."""

    def polled():
        return sum(operation is count_invited for operation, _ in front.calls)

    async def create(fail=lambda _: None, polls=0, guests=GUESTS):
        async def invite(*arguments, real=first_invites.change_membership):
            due = polled() + polls
            while polled() < due:
                await asyncio.sleep(0.001)
            if failure := fail(arguments[3]):
                raise failure
            await real(*arguments)

        monkeypatch.setattr(first_invites, "change_membership", invite)
        room_id = await create_room(front, ADA, NewRoom(invite=guests))
        return await front.local.call(count_invited, room_id, guests)

    for guest in GUESTS:
        await front.call(create_account, guest, Account(0), "Name", None)
    monkeypatch.setattr(first_invites, "INVITES_AT_ONCE", 4)
    monkeypatch.setattr(first_invites, "SILENCE_S", SILENT_POLLS * first_invites.POLL_S)
    create.polled = polled
    return create


async def test_a_slow_server_has_all_its_invites_at_the_reply(create):
    assert await create(polls=SILENT_POLLS // 3) == len(GUESTS)
    assert create.polled() > SILENT_POLLS


async def test_refusals_are_answers_too(create):
    def refuse(invitee):
        return invitee != GUESTS[-1] and Refused("far.test", 403, {"errcode": "M_FORBIDDEN"})

    assert await create(refuse, polls=SILENT_POLLS // 3) == 1


@pytest.mark.parametrize("failure", [Refused("far.test", 429, {}), retry_later("Busy", 1000)])
async def test_the_reply_waits_for_an_invite_that_is_put_off_once(create, failure):
    tries = count()
    assert await create(lambda _: next(tries) < 4 and failure) == len(GUESTS)


async def test_one_that_is_put_off_for_good_holds_up_no_other_and_stays_owed(front, create):
    assert await create(lambda each: each == GUESTS[0] and Refused("far.test", 429, {})) == 23
    room_id = next(given[0] for operation, given in front.calls if operation is owed_invites)
    assert list(await front.call(owed_invites, room_id)) == GUESTS[:1]


async def test_timeouts_do_not_prolong_the_wait(create):
    assert await create(lambda _: Unreachable("far.test", "Late"), SILENT_POLLS // 2) == 0
    assert create.polled() <= SILENT_POLLS + 1


async def test_a_fault_here_is_outlasted(create):
    def fail(_):
        return create.polled() < 2 * SILENT_POLLS and Unavailable("No owner")

    assert await create(fail) == len(GUESTS)


async def test_but_only_while_the_client_waits(create, monkeypatch):
    monkeypatch.setattr(first_invites, "has_left", lambda: True)
    assert await create(lambda _: Unavailable("No owner")) == 0


async def test_a_lasting_refusal_of_ours_is_told_to_the_client(front, create):
    with pytest.raises(MatrixError, match=r"was made.*Crowded") as error:
        await create(lambda _: retry_later("Crowded", 1000), guests=GUESTS[:1])
    assert error.value.status == 409
    assert list(await front.call(owed_invites, error.value.extra["room_id"])) == GUESTS[:1]


async def test_the_reply_waits_for_an_invite_that_the_task_has_begun(front, create):
    answers = [True, False]
    front.answers[first_invites.begin_invite] = lambda *_: False
    front.answers[awaits_invites] = lambda *_: answers.pop(0)
    await create(guests=GUESTS[:1])
    assert answers == []
