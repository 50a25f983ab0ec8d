"""A request gets a 409 only if the member has since asked for another membership."""

import asyncio
from unittest.mock import Mock

import pytest

from cairn.accounts.memberships import membership_in
from cairn.federation.errors import Unreachable
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.rooms.membership import rows
from cairn.rooms.membership.machine import Aged, GaveUp, Outcome, Signed, Wish
from cairn.services.membership.front import requests
from cairn.services.membership.front.driver import change_by_handshake
from cairn.services.membership.shard import store
from tests.federation.test_crossed_handshakes import BOB, ROOM, about_ben, invited
from tests.membership.test_rows import DAN, invite, local, settle
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, new_room

__all__ = ["local"]


async def status_of(front, user_id, room_id, **content):
    try:
        await change_by_handshake(front, user_id, room_id, encode_canonical(content), ["far.test"])
    except MatrixError as error:
        return error.status
    return 200


def new_front(local):
    front = Mock(cluster=local.cluster, service=lambda make: make(None), template=None)
    front.name = "front"
    return front


@pytest.fixture
async def begin(local, monkeypatch):
    """Starts a request on a front of its own, and holds its template until it is finished."""

    async def draft(front, *_):
        front.template = asyncio.get_running_loop().create_future()
        return await front.template

    async def begin(kind, **content):
        front = new_front(local)
        request = asyncio.create_task(status_of(front, BEN, ROOM, membership=kind, **content))
        await eventually(lambda: front.template is not None)

        async def finish(fails=False):
            if fails:
                front.template.set_exception(Unreachable("far.test", "It is down"))
            else:
                front.template.set_result(Signed(about_ben(kind, BEN), "11", "far.test"))
            return await request

        return finish

    monkeypatch.setattr(requests, "draft", draft)
    return begin


@pytest.mark.parametrize("kind", ["join", "knock"])
@pytest.mark.parametrize("other", ["earlier", "later", "different", "none"])
async def test_another_try_or_old_age_is_no_conflict(local, begin, kind, other):
    finish = await begin(kind)
    if other == "none":
        await local.cluster.call(store.observe, ROOM, BEN, Aged())
    else:
        finish_other = await begin(kind, **({"reason": "Again"} if other == "different" else {}))
        if other == "earlier":
            finish, finish_other = finish_other, finish
        assert await finish_other(fails=True) == 502
    await local.reopen(0)
    assert await finish() == 429
    assert await local.on_shard(0, lambda shard: not any(rows.HANDSHAKES.under(shard)))


async def test_a_join_that_another_try_has_just_finished_is_no_conflict(local):
    room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)
    await eventually(lambda: local.cluster.call(membership_in, ADA, room_id))
    assert await status_of(new_front(local), ADA, room_id, membership="join") == 429


@pytest.mark.parametrize("kind", ["join", "knock"])
async def test_a_leave_ends_a_try_that_has_outlived_its_wish(begin, kind):
    first, second = await begin(kind), await begin(kind)
    assert await first(fails=True) == 502
    assert await (await begin("leave"))(fails=True) == 200
    third, fourth = await begin(kind), await begin(kind)
    assert (await second(), await third(fails=True), await fourth()) == (409, 502, 429)


@pytest.mark.parametrize("kind", ["join", "knock"])
async def test_a_try_that_fails_after_a_leave_is_not_to_be_repeated(begin, kind):
    finish = await begin(kind)
    assert await (await begin("leave"))(fails=True) == 200
    assert await finish(fails=True) == 409


async def test_a_non_member_can_leave_only_while_a_join_is_unanswered(local, begin):
    async def leave():
        return await status_of(new_front(local), BEN, ROOM, membership="leave")

    assert await leave() == 403
    assert await (await begin("join"))(fails=True) == 502
    assert await leave() == 403
    # This request's front dies, and another try gives up their wish.
    await local.cluster.call(store.make_wish, ROOM, BEN, Wish("join"), ["far.test"])
    assert await (await begin("join"))(fails=True) == 502
    assert await (await begin("leave"))(fails=True) == 200
    assert await local.cluster.call(membership_in, BEN, ROOM) is None
    assert await leave() == 403


async def test_both_tries_of_a_decline_succeed_when_one_gives_up(local, begin):
    await local.on_shard(0, lambda shard: invited(shard, about_ben("invite", BOB)))
    first, second = await begin("leave"), await begin("leave")
    assert (await first(fails=True), await second()) == (200, 200)


async def test_an_invite_outlives_an_earlier_try_that_gives_up(local):
    def check(shard):
        settle(room := new_room(shard), invite(room), Outcome.UNSENT)
        first = rows.read(shard, room.room_id, DAN).number
        second = invite(room)
        store.observe(shard, room.room_id, DAN, GaveUp(first, False))
        assert settle(room, second) and room.membership(DAN) == "invite"

    await local.on_shard(0, check)
