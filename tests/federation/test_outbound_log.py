"""A shard's outbound log, with stand-ins for its senders' connections."""

from functools import partial

import msgspec
import pytest

from cairn.cluster.budget.reservations import Ledger, charge, held, own_part
from cairn.cluster.shard.budget_classes import EVERYONE, OUTBOUND
from cairn.federation.send.shard.absences import (
    PARKED_EDUS,
    caught_up,
    owed_to,
    without_room,
    write_off,
)
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import outbound_log
from cairn.rooms.outbox.lanes import LANES, Recipients, lane_of
from cairn.rooms.outbox.outbound import broadcast_edu
from cairn.rooms.outbox.outbound_log import CURSORS, ROWS, OutboundLog
from cairn.rooms.outbox.outbound_rows import Cursor, DurableEdu, Progress, Push, SentRow
from cairn.rooms.outbox.subscribers import WINDOW_BYTES
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import new_room, say

EVERY_LANE = (1 << LANES) - 1
SERVERS = ["b.test", "c.test"]


class Sender:
    is_open = True

    def __init__(self, local, name="f0"):
        self.local, self.name, self.subscription = local, name, 0

    async def subscribe(self, mask=EVERY_LANE, after=0):
        self.rows, self.received_bytes = [], 0
        self.subscription += 1
        await on_log(self.local, "subscribe", self.name, self, self.subscription, mask, after)
        log = (await self.local.shard(0)).local(OutboundLog)
        await eventually(lambda: not log._is_reading)
        return self

    async def acknowledge(self, number, behind=None):
        progress = Progress(self.subscription, self.received_bytes, Cursor(number, behind or {}))
        return await on_log(self.local, "acknowledge", self.name, progress)

    def notify(self, name, body):
        push = msgspec.msgpack.decode(body, type=Push)
        self.received_bytes = push.sent_bytes
        decode = partial(msgspec.msgpack.decode, type=SentRow)
        self.rows += [(number, servers, decode(row)) for number, _, servers, row in push.rows]

    def hurry(self):
        pass

    def numbers(self):
        return [number for number, _, _ in self.rows]


def on_log(local, method, *arguments):
    return local.on_shard(0, lambda shard: getattr(shard.local(OutboundLog), method)(*arguments))


def add(local, server="b.test", json=b"{}"):
    return on_log(local, "add_edu", DurableEdu([server], json, ""))


def stored(local):
    return local.on_shard(0, lambda shard: [value for _, value in ROWS.table.under(shard)])


@pytest.fixture
async def local(tmp_path, monkeypatch, request):
    """Its parameter, if any, is the budget."""
    everyone = Recipients(SERVERS)
    monkeypatch.setattr(OutboundLog, "recipients", lambda *_: everyone)
    async with LocalCluster(
        tmp_path, shards=1, budget=getattr(request, "param", 50_000_000)
    ) as local:
        yield local


async def test_a_late_acknowledgement_does_not_make_the_log_reuse_numbers(local):
    sender = await Sender(local).subscribe()
    await add(local)
    await sender.acknowledge(1)
    await sender.acknowledge(1, {"b.test": 0})
    await local.reopen(0)
    await add(local)
    assert (await sender.subscribe(after=1)).numbers() == [2]


async def test_a_sender_from_before_a_change_of_lanes_hides_no_other(local):
    old = await Sender(local, "old").subscribe()
    new = {s: await Sender(local, s).subscribe(1 << lane_of(s)) for s in SERVERS}
    for server in SERVERS:
        await add(local, server)
    assert [each.numbers() for each in (old, *new.values())] == [[1, 2], [1], [2]]
    await old.acknowledge(2)
    await new["b.test"].acknowledge(1)
    assert len(await stored(local)) == 2
    await new["c.test"].acknowledge(2)
    assert await stored(local) == []


async def test_a_sender_with_nothing_to_send_is_silent_and_holds_nothing_back(local):
    busy = await Sender(local, "busy").subscribe(1 << lane_of("b.test"))
    idle = await Sender(local, "idle").subscribe(EVERY_LANE ^ 1 << lane_of("b.test"))
    await add(local)
    await busy.acknowledge(1)
    assert (idle.rows, await stored(local)) == ([], [])


async def test_the_next_sender_gets_only_what_is_still_owed(local):
    sender = await Sender(local).subscribe()
    for server in SERVERS * 2:
        await add(local, server)
    await sender.acknowledge(3, {"c.test": 1})
    await local.reopen(0)
    assert [row[:2] for row in (await sender.subscribe()).rows] == [(n, ["c.test"]) for n in (2, 4)]


async def test_a_sender_that_stalls_is_sent_only_a_window(local):
    sender = await Sender(local).subscribe()
    for _ in range(6):
        await add(local, json=bytes(WINDOW_BYTES // 4))
    assert sender.numbers() == [1, 2, 3, 4]
    await sender.acknowledge(0)
    assert sender.numbers() == [1, 2, 3, 4, 5, 6]


async def test_bodies_are_stored_only_when_a_cut_takes_them_and_outlast_their_owner(local):
    def talk(shard):
        room = new_room(shard)
        said = [say(room, "x" * 5000).event for _ in range(30)]
        broadcast_edu(shard, room.room_id, "m.typing", {})
        broadcast_edu(shard, room.room_id, "m.receipt", {})
        return said

    said = await local.on_shard(0, talk)
    assert max(map(len, await stored(local))) < 150
    for has_cut in (False, True):
        if has_cut:
            assert (await local.call(compact_room, said[0].room_id)).checkpoint
        await local.reopen(0)
        *events, receipt = [row for _, _, row in (await Sender(local).subscribe()).rows]
        assert [pdu.event.json for pdu in events[-30:]] == [event.json for event in said]
        assert b"m.receipt" in receipt.json


async def test_a_new_owner_reads_events_only_as_it_pushes_them(local, monkeypatch):
    def talk(shard):
        room = new_room(shard)
        for _ in range(40):
            say(room)

    def open_room(*arguments):
        pushed_before.append(len(sender.rows))
        return usual(*arguments)

    await local.on_shard(0, talk)
    sender = await Sender(local).subscribe()
    head, pushed_before, usual = sender.numbers()[-1], [], outbound_log.open_room
    await sender.acknowledge(head - 6, {"in.another.room": 0})
    await local.reopen(0)
    monkeypatch.setattr(outbound_log, "READ_AHEAD_ROWS", 2)
    monkeypatch.setattr(outbound_log, "open_room", open_room)
    assert len(await stored(local)) == head
    assert (await sender.subscribe()).numbers() == list(range(head - 5, head + 1))
    assert pushed_before == [0, 0, 2, 2, 4, 4]


async def test_a_log_from_before_format_4_is_sent(local):
    def store_as_then(shard):
        event = say(new_room(shard)).event
        ROWS.delete_under(shard)
        ROWS.table.put(
            shard, (8).to_bytes(8), msgspec.msgpack.encode([1, event, "11", "d.test", ""])
        )
        CURSORS.put(shard, value=[Cursor(7)] * LANES)
        return event

    event = await local.on_shard(0, store_as_then)
    await local.reopen(0)
    [(number, servers, pdu)] = (await Sender(local).subscribe()).rows
    assert (number, sorted(servers), pdu.event.json) == (8, [*SERVERS, "d.test"], event.json)


async def test_a_log_past_its_share_has_its_laggards_written_off(local):
    sender = await Sender(local).subscribe()
    await add(local)
    assert await sender.acknowledge(1, {"b.test": 0}) == 0
    for _ in range(10):
        await add(local, json=bytes(100_000))
    assert await sender.acknowledge(11, {"b.test": 0}) > 0
    assert await sender.acknowledge(11) == 0
    assert await local.on_shard(0, lambda shard: held(shard, OUTBOUND, EVERYONE)) == 0


async def test_a_late_loan_writes_off_nobody(local, monkeypatch):
    monkeypatch.setattr(Ledger, "_ask", lambda _: None)
    part = await local.on_shard(0, lambda shard: own_part(shard, OUTBOUND))
    sender = await Sender(local).subscribe()
    await add(local)
    await add(local, json=bytes(part + 1000))
    assert await sender.acknowledge(2, {"b.test": 0}) == 0


def parked(local, server):
    return local.on_shard(0, lambda shard: [edu for _, edu in PARKED_EDUS.under(shard, server)])


async def deliver(local, server):
    """Takes all that the server is owed, as its sender would."""
    edus = []
    while owed := (await local.call(owed_to, server)).edus:
        edus += owed.values()
        await local.call(caught_up, server, [], list(owed))
    return edus


async def offer(local, server, edu):
    """Whether it was taken."""
    if not (is_full := await local.call(without_room, 0, edu.sender, {server: len(edu.json)})):
        await local.call(write_off, server, {}, [edu])
    return not is_full


at_two_sizes = pytest.mark.parametrize(
    ("local", "key_bytes", "item_bytes"),
    [(50_000_000, 2000, 10_000), (250_000_000, 20_000, 50_000)],
    indirect=["local"],
)


@at_two_sizes
async def test_a_flood_for_one_absent_server_takes_nothing_from_another(
    local, key_bytes, item_bytes
):
    """Neither what is parked for the other, nor the room for more, even from the same member."""
    keys = [DurableEdu([], bytes([n]) * key_bytes, "", "@alice:a.test") for n in range(2)]
    flood = [DurableEdu([], bytes([n]) * item_bytes, "", "@alice:a.test") for n in range(200)]
    assert await offer(local, "b.test", keys[0])
    taken = [edu for edu in flood if await offer(local, "c.test", edu)]
    assert await offer(local, "b.test", keys[1])
    assert await deliver(local, "b.test") == keys
    assert await deliver(local, "c.test") == taken
    assert taken == flood[: len(taken)] and 0 < len(taken) < 20


@at_two_sizes
@pytest.mark.parametrize("servers", [1, 40])
async def test_a_member_who_floods_absent_servers_is_refused_and_nothing_is_lost(
    local, servers, key_bytes, item_bytes
):
    keys = [DurableEdu([], bytes([n]) * key_bytes, "", "@alice:a.test") for n in range(4)]
    names = [f"s{n}.test" for n in range(servers)]
    flood = [DurableEdu([], bytes([n]) * item_bytes, "", "@mallory:a.test") for n in range(200)]
    assert all([await offer(local, "s0.test", key) for key in keys[:3]])
    taken = [edu for n, edu in enumerate(flood) if await offer(local, names[n % servers], edu)]
    assert await offer(local, "s0.test", keys[3])
    assert await offer(local, "other.test", flood[0]) == (servers == 1)
    assert 0 < len(taken) < 40
    kept = [edu for name in names for edu in await deliver(local, name)]
    await deliver(local, "other.test")
    assert [edu for edu in kept if edu not in flood] == keys
    assert sorted(edu.json for edu in kept if edu in flood) == [edu.json for edu in taken]
    assert await local.on_shard(0, lambda shard: held(shard, OUTBOUND)) == 0


@pytest.mark.parametrize(("servers", "batch"), [(1, 1), (1, 40), (40, 1)])
async def test_what_was_acknowledged_is_parked_even_past_the_share(local, servers, batch):
    keys = [DurableEdu([], bytes([n]) * 20_000, "", "@alice:a.test") for n in range(4)]
    names = [f"s{n}.test" for n in range(servers)]
    flood = [DurableEdu([], bytes([n]) * 50_000, "", "@mallory:a.test") for n in range(80)]
    await local.call(write_off, "s0.test", {}, keys[:3])
    for n in range(0, len(flood), batch):
        await local.call(write_off, names[n % servers], {}, flood[n : n + batch])
    await local.call(write_off, "s0.test", {}, keys[3:])
    first, *others = [await deliver(local, name) for name in names]
    assert first == keys[:3] + flood[::servers] + keys[3:]
    assert others == [flood[n::servers] for n in range(1, servers)]
    assert await local.on_shard(0, lambda shard: held(shard, OUTBOUND)) == 0


async def test_a_full_log_does_not_push_out_a_parked_key(local):
    await local.on_shard(0, lambda shard: charge(shard, OUTBOUND, EVERYONE, 10**9))
    await local.call(write_off, "b.test", {}, [key := DurableEdu([], b"key", "", "@alice:a.test")])
    assert await deliver(local, "b.test") == [key]


async def test_a_key_outlasts_30_days_until_space_is_short(local, monkeypatch):
    await local.call(write_off, "b.test", {}, [key := DurableEdu([], b"key", "", "@alice:a.test")])
    pass_time(monkeypatch, 31 * 86_400)
    for kept in [key], []:
        await local.on_shard(0, expire_all)
        assert await parked(local, "b.test") == kept
        await local.call(write_off, "c.test", {}, [DurableEdu([], bytes(50_000), "")])


async def test_an_absence_counts_until_it_ends(local):
    await local.call(write_off, "b.test", {}, [])
    assert await local.on_shard(0, lambda shard: held(shard, OUTBOUND, "b.test")) > 0
    await local.call(owed_to, "b.test")
    assert await local.on_shard(0, lambda shard: held(shard, OUTBOUND, "b.test")) == 0
