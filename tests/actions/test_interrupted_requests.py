"""A room's creation or a registration stops half way, and still ends whole."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cairn.accounts import registration_tokens as tokens
from cairn.accounts.lifecycle import create_account
from cairn.accounts.registration_tokens import HOME
from cairn.accounts.users import ACCOUNTS, Account
from cairn.cluster.tasks.queue import unfinished_tasks
from cairn.cluster.tasks.runner import _RUNNERS
from cairn.federation.errors import Refused
from cairn.protocol.errors import MatrixError, forbidden, retry_later
from cairn.rooms.actions import founding
from cairn.rooms.actions.aliases import read_alias
from cairn.rooms.actions.members import change_other_membership
from cairn.rooms.actions.sending import send_state
from cairn.rooms.registry import require_room
from cairn.runtime.errors import Unavailable
from cairn.services.accounts import limits
from cairn.services.accounts.registration import TokenRefused, spending_token
from cairn.services.rooms import creation, first_invites
from cairn.services.rooms.creation import InitialEvent, NewRoom, _local_invites, create_room
from cairn.services.rooms.first_invites import invite_before_leaving
from cairn.services.rooms.membership import change_membership
from tests.accounts.test_joins_that_overlap_changes import ADA, Front
from tests.actions.test_repeats_and_refusals import HALL, die
from tests.rigs.local import LocalCluster

GUESTS, NEW, OTHER = ["@a:cairn.test", "@b:cairn.test"], "@new:cairn.test", "@other:cairn.test"
ONE_AT_A_TIME = limits.Rate(1, 1)
BUSY = Refused("far.test", 429, {})
WISH = NewRoom(room_alias_name="hall", invite=GUESTS)


@pytest.fixture
async def front(tmp_path, monkeypatch):
    """Its guests stand in for other servers' users, whose invites follow the first state."""
    monkeypatch.setattr(first_invites, "INVITES_AT_ONCE", 1)
    monkeypatch.setattr(creation, "_local_invites", AsyncMock(return_value={}))
    async with LocalCluster(tmp_path, shards=1) as local:
        for user_id in ADA, *GUESTS:
            await local.call(create_account, user_id, Account(0), "Name", None)
        await local.call(tokens.add_token, HOME, tokens.RegistrationToken("once", 1, None))
        (front := Front(local)).cluster.view = local.cluster.view
        yield front


async def run_scheduled(front):
    for task in await front.call(unfinished_tasks, 0):
        await _RUNNERS[task.kind](Front(front.local), task)


async def memberships(front):
    room_id = (await front.call(read_alias, HALL)).room_id
    return await front.local.on_shard(
        0, lambda shard: list(map(require_room(shard, room_id).membership, GUESTS))
    )


async def test_invites_outlive_their_front_and_undo_no_kick(front):
    front.before[change_other_membership] = die
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(first_invites, "SILENCE_S", 0.5)
        patch.setattr("cairn.rooms.actions.first_invites.monotonic_s", lambda: -60)
        room_id = await create_room(front, ADA, WISH)
    for membership in "invite", "leave":
        await change_membership(front, ADA, room_id, GUESTS[1], membership, {})
    await run_scheduled(front)
    assert await memberships(front) == ["invite", "leave"]


async def test_a_suspension_ends_the_invites(front):
    def suspend(shard):
        ACCOUNTS.put(shard, ADA, value=Account(0, is_suspended=True))

    front.before[change_other_membership] = lambda: front.local.on_shard(0, suspend)
    await create_room(front, ADA, WISH)
    await run_scheduled(front)
    assert await memberships(front) == ["invite", None]


async def test_invites_past_a_burst_are_sent_at_once_and_the_next_room_waits(front, monkeypatch):
    monkeypatch.setattr(limits, "monotonic_s", lambda: 0.0)
    monkeypatch.setattr(creation, "INVITE", ONE_AT_A_TIME)
    await create_room(front, ADA, WISH)
    assert await memberships(front) == ["invite", "invite"]
    with pytest.raises(MatrixError, match="Too many") as refusal:
        await create_room(front, ADA, NewRoom(invite=GUESTS))
    assert refusal.value.extra["retry_after_ms"] == 2000


def put_off_until(front, is_taken):
    async def call(operation, *arguments, real=front.call):
        if operation is change_other_membership and not is_taken(arguments[2]):
            raise BUSY
        return await real(operation, *arguments)

    front.cluster.call = call


@pytest.fixture
def no_head_start(monkeypatch):
    monkeypatch.setattr("cairn.rooms.actions.first_invites.HEAD_START_S", 0)
    monkeypatch.setattr(first_invites, "POLL_S", 0.005)
    monkeypatch.setattr(first_invites, "SILENCE_S", 0.5)


async def test_an_invite_that_is_put_off_is_never_given_up(front, no_head_start):
    put_off_until(front, lambda invitee: invitee == GUESTS[0])
    await create_room(front, ADA, WISH)
    for task in await front.call(unfinished_tasks, 0):
        await _RUNNERS[task.kind](Front(front.local), replace(task, failures=1_000_000))
    assert await memberships(front) == ["invite", "invite"]


@pytest.mark.parametrize(("is_remote", "last"), [(False, "invite"), (True, None)])
async def test_a_kick_of_the_creator_ends_only_an_invite_that_another_server_has_put_off(
    front, no_head_start, monkeypatch, is_remote, last
):
    if not is_remote:
        monkeypatch.setattr(creation, "_local_invites", _local_invites)
    admin, guest = GUESTS
    put_off_until(front, lambda invitee: invitee != guest)
    room_id = await create_room(front, ADA, replace(WISH, room_version="11"))
    front.cluster.call = front.call
    levels = json.dumps({"users": {ADA: 50, admin: 100}}).encode()
    await front.call(send_state, room_id, ADA, "m.room.power_levels", "", levels)
    await change_membership(front, admin, room_id, admin, "join", {})
    await change_membership(front, admin, room_id, ADA, "leave", {})
    await run_scheduled(front)
    assert await memberships(front) == ["join", last]


async def test_a_leave_waits_for_invites_that_are_put_off(front, no_head_start):
    put_off_until(front, lambda _: False)
    room_id, answers = await create_room(front, ADA, WISH), iter([False, True, False, True])
    put_off_until(front, lambda _: next(answers))
    await invite_before_leaving(front, room_id, ADA)
    assert await memberships(front) == ["invite", "invite"]


def list_timeouts(monkeypatch, timeouts):
    """None ends until the test says so."""

    def timeout(_, real=asyncio.timeout):
        timeouts.append(real(None))
        return timeouts[-1]

    own = SimpleNamespace(timeout=timeout, sleep=asyncio.sleep, gather=asyncio.gather)
    monkeypatch.setattr(first_invites, "asyncio", own)


async def test_a_leave_is_refused_while_invites_get_through(front, no_head_start, monkeypatch):
    def is_taken(invitee):
        if invitee == GUESTS[1]:
            timeouts[-1].reschedule(0)
        return bool(timeouts) and invitee == GUESTS[0]

    timeouts = []
    put_off_until(front, is_taken)
    room_id = await create_room(front, ADA, WISH)
    list_timeouts(monkeypatch, timeouts)
    with pytest.raises(MatrixError, match="still being sent"):
        await invite_before_leaving(front, room_id, ADA)
    await invite_before_leaving(front, room_id, ADA)


@pytest.mark.parametrize(("level", "last"), [(0, "invite"), (50, None)])
async def test_invites_go_before_levels_that_would_stop_them(front, no_head_start, level, last):
    put_off_until(front, lambda invitee: invitee == GUESTS[0])
    room_id = await create_room(front, ADA, replace(WISH, room_version="11"))
    front.cluster.call = front.call
    levels = json.dumps({"users": {ADA: level}, "invite": 50}).encode()
    await first_invites.invite_before_levels(front, room_id, ADA, levels)
    assert await memberships(front) == ["invite", last]


async def test_a_large_first_state_outlives_its_request(front, no_head_start, monkeypatch):
    def set_state(room, sender, type, key, content, real=founding.set_state):
        if key == "70":
            raise retry_later("The request ends here", 1000)
        real(room, sender, type, key, content)

    def values(shard):
        room = require_room(shard, room_id)
        return [(event := room.state_event(("x", key))) and event.content for key in keys]

    keys = [str(n) for n in range(120)]
    wish = replace(WISH, initial_state=[InitialEvent("x", {"v": 1}, key) for key in keys])
    with monkeypatch.context() as patch, pytest.raises(MatrixError, match="ends here"):
        patch.setattr(founding, "set_state", set_state)
        await create_room(front, ADA, wish)
    room_id = (await front.call(read_alias, HALL)).room_id
    await front.local.reopen(0)
    await front.call(send_state, room_id, ADA, "x", keys[-1], b'{"v":2}')
    await run_scheduled(front)
    assert await front.local.on_shard(0, values) == [{"v": 1}] * 119 + [{"v": 2}]
    assert await memberships(front) == ["invite", "invite"]


async def test_an_invite_that_is_put_off_keeps_nobody_in_the_room(front, monkeypatch):
    monkeypatch.setattr(first_invites, "LEAVING_PATIENCE_S", 1)
    monkeypatch.setattr(first_invites, "SILENCE_S", 1)
    front.answers[change_other_membership] = Mock(side_effect=BUSY)
    room_id = await create_room(front, ADA, WISH)
    await invite_before_leaving(front, room_id, ADA)


@pytest.mark.parametrize("is_repeated", [True, False])
async def test_an_interrupted_registration_wastes_no_use(front, is_repeated):
    with pytest.raises(Unavailable):
        async with spending_token(front, "once", NEW):
            await die()
    with pytest.raises(TokenRefused):
        await spending_token(front, "once", OTHER).__aenter__()
    assert await front.call(tokens.has_valid_token, HOME, None)
    if is_repeated:
        async with spending_token(front, "once", NEW):
            await front.call(create_account, NEW, Account(0), "Name", None)
    await run_scheduled(front)
    assert (await front.call(tokens.read_token, HOME, "once")).completed == is_repeated


async def test_a_refused_twin_frees_no_use_of_a_registration_under_way(front):
    async with spending_token(front, "once", NEW):
        with pytest.raises(MatrixError):
            async with spending_token(front, "once", NEW):
                raise forbidden("A bad password")
    assert not await front.call(tokens.has_valid_token, HOME, None)


async def test_an_invite_that_has_failed_keeps_nobody_waiting(front, no_head_start):
    """It stays signed and unanswered, as after a 502."""
    put_off_until(front, lambda _: False)
    room_id = await create_room(front, ADA, WISH)
    front.cluster.call = front.call
    front.answers[first_invites.awaits_invites] = Mock(side_effect=AssertionError("It waits"))
    await invite_before_leaving(front, room_id, ADA)
    assert await memberships(front) == ["invite", "invite"]


async def test_a_server_that_takes_none_earns_no_refusal_beside_one_that_does(
    front, no_head_start, monkeypatch
):
    def is_taken(invitee):
        tries.append(invitee)
        if tries.count(GUESTS[1]) == 2:
            timeouts[-1].reschedule(0)
        return invitee == GUESTS[0]

    tries, timeouts = [], []
    monkeypatch.setattr(first_invites, "server_of", lambda invitee: invitee)
    put_off_until(front, lambda _: False)
    room_id = await create_room(front, ADA, WISH)
    put_off_until(front, is_taken)
    list_timeouts(monkeypatch, timeouts)
    await invite_before_leaving(front, room_id, ADA)
    assert await memberships(front) == ["invite", None]
