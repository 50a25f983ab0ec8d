"""A change to an account reaches a room whose join it overtook."""

from functools import cache
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cairn.accounts import lifecycle
from cairn.accounts.bridges import Registry
from cairn.accounts.devices import NewDevice, sign_in
from cairn.accounts.memberships import rooms_of
from cairn.accounts.profiles import set_profile_field
from cairn.accounts.users import Account
from cairn.cluster.tasks.queue import finish_task, pending_tasks
from cairn.cluster.tasks.runner import _RUNNERS
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.versions import room_version
from cairn.rooms.actions.members import change_own_membership, servers_of, show_profile
from cairn.rooms.actions.sending import state_content
from cairn.rooms.ephemeral import companions
from cairn.rooms.registry import require_room
from cairn.services.bridges.front.registry import Bridges
from cairn.services.keys.device_lists import note_remote_change, queue_introduction, servers_in
from cairn.services.rooms import account_changes as rooms
from cairn.services.rooms.creation import start_room
from cairn.services.rooms.membership import change_membership
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

ADA, BOB = "@ada:cairn.test", "@bob:cairn.test"
PUBLIC = {("m.room.join_rules", ""): {"join_rule": "public"}}


class Front:
    """`before` holds what happens, once, just ahead of its next call of an operation."""

    server_name = "cairn.test"

    def __init__(self, local):
        self.local, self.before, self.answers, self.calls = local, {}, {}, []
        self.cluster = SimpleNamespace(call=self.call, by_shard=local.cluster.by_shard)
        no_bridges = SimpleNamespace(current=AsyncMock(return_value=Registry()))
        self.settings = local.settings
        self.service = cache(lambda kind: no_bridges if kind is Bridges else kind(self))

    def is_local(self, name):
        return name.endswith(self.server_name)

    async def call(self, operation, *arguments):
        self.calls.append((operation, arguments))
        if interruption := self.before.pop(operation, None):
            await interruption()
        if operation in self.answers:
            return self.answers[operation](*arguments)
        return await self.local.call(operation, *arguments)

    async def run_errands(self):
        while pending := await self.local.call(pending_tasks, 0, 0):
            await _RUNNERS[pending[0].kind](self, pending[0])
            await self.local.call(finish_task, pending[0].subject, pending[0].number)

    async def room(self):
        return await start_room(self, ADA, room_version("11"), {}, PUBLIC)

    async def join(self, room_id, **content):
        await change_membership(self, BOB, room_id, BOB, "join", content)

    async def rename(self, name):
        await self.local.call(set_profile_field, BOB, "displayname", b'"%s"' % name.encode())
        await Front(self.local).run_errands()

    async def name_in(self, room_id):
        event = await self.local.call(state_content, room_id, "m.room.member", BOB)
        return decode_object(event)["content"]["displayname"]


@pytest.fixture
async def front(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        for user_id in (ADA, BOB):
            await local.call(lifecycle.create_account, user_id, Account(0), "first", None)
        yield Front(local)


@pytest.mark.parametrize(("given", "shown"), [({}, "second"), ({"displayname": "own"}, "own")])
async def test_a_new_name_reaches_the_room_unless_the_join_gave_one(front, given, shown):
    room_id = await front.room()
    front.before[change_own_membership] = lambda: front.rename("second")
    await front.join(room_id, **given)
    await front.run_errands()
    assert await front.name_in(room_id) == shown


async def test_a_name_for_one_room_that_follows_the_join_stays(front):
    await front.join(room_id := await front.room())
    await front.join(room_id, displayname="own")
    await front.run_errands()
    assert await front.name_in(room_id) == "own"


async def test_a_deactivated_user_leaves_the_room(front):
    async def deactivate():
        await front.local.call(lifecycle.deactivate, BOB, False)
        await front.run_errands()

    room_id = await front.room()
    front.before[change_own_membership] = deactivate
    await front.join(room_id)
    await front.run_errands()
    assert await front.local.call(rooms_of, BOB) == []


async def test_a_late_errand_spares_what_a_reactivated_user_has_joined(front):
    old, new = await front.room(), await front.room()
    await front.join(old)
    await front.local.call(lifecycle.deactivate, BOB, False)
    await front.local.call(lifecycle.reactivate, BOB)
    await front.join(new)
    await front.run_errands()
    assert await front.local.call(rooms_of, BOB) == [new]


async def test_a_passing_failure_does_not_end_an_errand(front):
    async def refuse():
        raise retry_later("Busy", 1)

    await front.join(await front.room())
    await front.local.call(lifecycle.deactivate, BOB, False)
    front.before[change_own_membership] = refuse
    with pytest.raises(MatrixError):
        await front.run_errands()
    await front.run_errands()
    assert await front.local.call(rooms_of, BOB) == []


@pytest.mark.parametrize("newer", ["third", "first"])
@pytest.mark.parametrize("calls_made", [0, 1])
async def test_a_front_that_wakes_leaves_the_newest_name(front, newer, calls_made):
    async def pause():
        if sum(each is show_profile for each, _ in front.calls) > calls_made:
            await front.rename(newer)
        else:
            front.before[show_profile] = pause

    await front.join(room_id := await front.room())
    await front.run_errands()
    await front.local.call(set_profile_field, BOB, "displayname", b'"second"')
    [pending], front.calls = await front.local.call(pending_tasks, 0, 0), []
    await front.local.call(finish_task, BOB, pending.number)
    front.before[show_profile] = pause
    await rooms.spread_profile(front, pending)
    assert await front.name_in(room_id) == newer


async def test_each_new_server_is_told_of_the_devices_once(front):
    first, second = await front.room(), await front.room()
    await front.run_errands()
    servers = {first: ["a.test"], second: ["a.test", "b.test"]}
    front.answers = {
        servers_of: servers.get,
        servers_in: lambda _, ids: {name for room_id in ids for name in servers[room_id]},
    }
    await front.join(first)
    await front.join(second)
    await front.run_errands()
    told = [arguments for each, arguments in front.calls if each is queue_introduction]
    assert told == [(BOB, ["a.test"]), (BOB, ["b.test"])]


async def test_a_device_that_the_room_could_not_hear_of_is_announced(front):
    def announced(shard):
        return companions.DEVICE_CHANGES.get(require_room(shard, room_id), BOB.encode()).position

    local = front.local
    await front.join(room_id := await front.room())
    at_join = await local.on_shard(0, announced)
    # As if the room's word of the join were still on its way to the user's shard.
    await local.call(companions.set_shared, BOB, room_id, False)
    await local.call(sign_in, BOB, NewDevice("PHONE", b"", None, ""), None)
    assert await local.on_shard(0, announced) == at_join
    await local.call(companions.set_shared, BOB, room_id, True)
    await eventually(lambda: local.on_shard(0, lambda shard: announced(shard) > at_join))


async def test_so_is_a_remote_user_s(front, monkeypatch):
    posted, eve = [], "@eve:far.test"
    monkeypatch.setattr(companions, "post", lambda _, *message: posted.append(message))
    await front.local.call(companions.set_shared, "@quiet:far.test", "!room", True)
    await front.local.call(note_remote_change, eve)
    await front.local.call(companions.set_shared, eve, "!room", True)
    assert posted == [(companions.note_device_change, "!room", eve)]
