"""A write whose client has left undoes no newer one, at any step of anyone's request."""

import asyncio
import inspect
from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.accounts import backups
from cairn.accounts.account_data import read_account_data, write_account_data
from cairn.accounts.lifecycle import create_account, deactivate, reactivate, set_admin, set_password
from cairn.accounts.profiles import read_profile, set_profile_field
from cairn.accounts.sanctions import set_locked, set_suspended
from cairn.accounts.users import Account, read_account
from cairn.api.gate import Gate
from cairn.api.router import Router
from cairn.cluster.directory import View, WorkerInfo
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.cluster.ownership import agreed_time
from cairn.cluster.ownership.agreed_time import AgreedTime
from cairn.cluster.shard import receipts
from cairn.cluster.shard.operations import OPERATIONS
from cairn.cluster.steady_clocks import SteadyClocks
from cairn.move.usher import Stage
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.aliases import Alias, read_alias, swap_alias
from cairn.rooms.actions.listings import is_published, set_published
from cairn.rooms.actions.members import change_other_membership, change_own_membership
from cairn.rooms.ephemeral.receipts import own_receipts, receive_receipts
from cairn.rooms.registry import require_room
from cairn.rooms.views.updates import Receipt
from cairn.runtime import clock
from cairn.runtime.abandonment import abandoned_if
from tests.cluster import ledger
from tests.cluster.held_up import CutLink
from tests.cluster.test_hung_up_clients import link_of, request_to, serving, usher_at
from tests.rigs.http import bare_front
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, say

ROOM, HALL = "!a:cairn.test", "#hall:cairn.test"
JOIN, LEAVE, BAN = (b'{"membership":"%b"}' % each for each in (b"join", b"leave", b"ban"))


def pair(write, *arguments, old, new, rest=()):
    return (write, *arguments, old, *rest), (write, *arguments, new, *rest)


PAIRS = {
    "suspension": pair(set_suspended, BEN, old=True, new=False),
    "lock": pair(set_locked, BEN, old=True, new=False),
    "admin": pair(set_admin, BEN, old=True, new=False),
    "password": pair(set_password, BEN, old="old", new="new", rest=(False, None)),
    "activity": ((deactivate, BEN, False), (reactivate, BEN)),
    "name": pair(set_profile_field, BEN, "displayname", old=b'"old"', new=b'"new"'),
    "marker": pair(write_account_data, BEN, ROOM, "m.fully_read", old=b'{"n":1}', new=b'{"n":2}'),
    "listing": pair(set_published, ROOM, old=True, new=False),
    "alias": ((swap_alias, HALL, None, Alias(ROOM, ADA)), (swap_alias, HALL, ROOM, None)),
    "join": pair(change_own_membership, ROOM, BEN, old=JOIN, new=LEAVE, rest=[None]),
    "ban": pair(change_other_membership, ROOM, ADA, BEN, old=BAN, new=LEAVE, rest=[[]]),
}


@pytest.fixture
async def local(tmp_path, request):
    level = getattr(request, "param", NEWEST_LEVEL)
    async with LocalCluster(tmp_path, shards=1, level=level) as made:
        await made.call(create_account, BEN, Account(0), "Ben", None)
        await made.on_shard(0, lambda shard: new_room(shard, "11"))
        yield made


def everything(shard):
    marker = read_account_data(shard, BEN, ROOM, "m.fully_read")
    room = is_published(shard, ROOM), require_room(shard, ROOM).membership(BEN)
    return read_account(shard, BEN), read_profile(shard, BEN), marker, read_alias(shard, HALL), room


async def deliver_late(local, old, meanwhile, is_later_step):
    """An unnamed client's call is held, and then arrives ahead of its withdrawal."""
    connection, other, links = link_of(local), local.add_front()[0], []
    await other.call(ledger.balance, "a")

    async def endpoint(request):
        if is_later_step:
            await local.call(ledger.add, "a", 1)
        links.append(CutLink(connection))
        await local.call(*old)
        return {}

    gate = Gate(bare_front(), Router([("PUT", "/note", endpoint)]), usher_at(Stage.SERVING))
    async with request_to(gate) as hang_up:
        await eventually(lambda: links and old[0].name.encode() in b"".join(links[0].held))
        ahead = len((link := links[0]).held)
        await hang_up()
        for write in meanwhile:
            async with serving(lambda write=write: other.call(*write)):
                pass
        acknowledged = await local.on_shard(0, everything)
        link._real.write(b"".join(link.held[:ahead]))
        for _ in range(2):  # By the second answer, the worker has read that call.
            await other.call(ledger.balance, "a")
        connection._transport = link._real
        link._real.write(b"".join(link.held[ahead:]))
    return acknowledged


@pytest.mark.parametrize("is_later_step", [False, True])
@pytest.mark.parametrize("name", PAIRS)
async def test_the_acknowledged_value_stands(local, name, is_later_step):
    acknowledged = await deliver_late(local, PAIRS[name][0], PAIRS[name], is_later_step)
    assert await local.on_shard(0, everything) == acknowledged


@pytest.mark.parametrize("name", PAIRS)
async def test_a_later_step_is_still_made_if_only_other_values_were_written(local, name):
    unrelated = set_profile_field, BEN, "avatar_url", b'"mxc://a/b"'
    before = await deliver_late(local, PAIRS[name][0], [unrelated], is_later_step=True)
    assert await local.on_shard(0, everything) != before


async def test_a_deleted_room_key_stays_deleted(local):
    version = await local.call(backups.create_backup, BEN, "a", b"{}")
    add = backups.add_room_keys, BEN, version, [backups.RoomKey(ROOM, "s", (False, 0, 0), b"{}")]
    delete = backups.delete_room_keys, BEN, version, []
    await deliver_late(local, add, [add, delete], is_later_step=False)
    assert (await local.call(backups.read_backup, BEN, version)).count == 0


@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_a_new_owner_knows_whether_a_later_step_was_overtaken(local, is_overtaken):
    has_left = False
    await local.call(ledger.balance, "a")
    with abandoned_if(lambda: has_left), suppress(MatrixError):
        await local.call(ledger.add, "a", 1)
        if is_overtaken:
            await local.call(set_published, ROOM, False)
        await local.reopen(0)
        has_left = True
        await local.call(set_published, ROOM, True)
    assert await local.call(is_published, ROOM) != is_overtaken


@pytest.mark.parametrize("is_overtaken", [False, True])
@pytest.mark.parametrize("local", [7], indirect=True)
async def test_so_it_does_if_the_old_owners_clock_was_behind(local, monkeypatch, is_overtaken):
    """Its write came either during the request, or a minute before it."""
    has_left, follow = False, AgreedTime.follow

    def hear_another_node(shard):
        for beat in range(2):
            wall_ms = clock.now_ms() - (0 if is_overtaken else 60_000)
            other = WorkerInfo(*"bb", "", "", "i", beat, 1, False, [], {}, [], wall_ms=wall_ms)
            follow(shard.host._time, View({"b": other}))

    await local.call(ledger.balance, "a")
    with abandoned_if(lambda: has_left), suppress(MatrixError):
        await local.call(ledger.add, "a", 1)
        with monkeypatch.context() as patch:
            slow = SimpleNamespace(now_ms=lambda: clock.now_ms() - 600_000)
            patch.setattr(agreed_time, "clock", slow)
            patch.setattr(receipts, "now_ms", slow.now_ms, raising=False)
            patch.setattr(AgreedTime, "follow", lambda *_: None)
            await local.on_shard(0, hear_another_node)
            await local.call(set_published, ROOM, False)
        await local.reopen(0)
        has_left = True
        await local.call(set_published, ROOM, True)
    assert await local.call(is_published, ROOM) != is_overtaken


@pytest.mark.parametrize("owner", ["here", "elsewhere", "never heard"])
@pytest.mark.parametrize(("is_overtaken", "set_by_ms"), [(False, -3_600_000), (True, 3_600_000)])
async def test_no_time_of_day_decides_it(local, monkeypatch, is_overtaken, owner, set_by_ms):
    """Every clock is set between the old owner's write and the late step."""
    has_left, name, follow = False, 7, SteadyClocks.follow
    monkeypatch.setattr(SteadyClocks, "follow", lambda *_: None)

    def read_another_clock(_):
        return name, int(1000 * clock.elapsed_s()) + 10 * set_by_ms + 10**9

    def hear_it(shard):
        beat = WorkerInfo(*"bb", "", "", "i", 0, 1, False, [], {}, [])
        told = replace(beat, steady_clock=read_another_clock(None))
        follow(shard.host.steady_clocks, View({"b": told}))

    async def write():
        with monkeypatch.context() as patch:
            patch.setattr(AgreedTime, "latest_ms", lambda _: (clock.now_ms() - set_by_ms,) * 2)
            if owner != "here":
                patch.setattr(SteadyClocks, "read", read_another_clock)
            await local.call(set_published, ROOM, False)

    await write()
    await asyncio.sleep(1)  # A write that is no older than the doubt about its age counts as new.
    with abandoned_if(lambda: has_left), suppress(MatrixError):
        await local.call(ledger.add, "a", 1)
        if is_overtaken:
            await write()
        await local.reopen(0)
        if owner == "elsewhere":
            await local.on_shard(0, hear_it)
        has_left = True
        await local.call(set_published, ROOM, True)
    assert await local.call(is_published, ROOM) != (is_overtaken or owner == "never heard")


def test_every_subject_names_parameters_of_its_operation():
    for each in OPERATIONS.values():
        named = {name.partition(".")[0] for name in each.subject.of} if each.subject else set()
        assert named <= inspect.signature(each.function).parameters.keys(), each.name


async def test_another_servers_older_receipt_stays_out_unless_its_clock_was_set_back(local):
    def check(shard):
        room, bob = require_room(shard, ROOM), "@bob:far.test"
        receive(room, Branch(room).member(bob))
        first, second, third = (say(room).event.event_id for _ in range(3))
        for event_id, ts in (second, 20), (first, 10), ("$unheld", 10), (third, 5):
            expected = third if event_id == third else second
            receive_receipts(shard, {ROOM: [Receipt(0, bob, "m.read", "", event_id, ts)]})
            assert [each.event_id for each in own_receipts(room, bob)] == [expected]

    await local.on_shard(0, check)
