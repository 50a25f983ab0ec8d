"""A sender and its shards in one process. Every transaction is taken at once."""

import asyncio
from functools import partial
from operator import and_

import pytest

from cairn.cluster.directory import View
from cairn.cluster.front import Front
from cairn.federation.send.front import sender, sender_count
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard.absences import ABSENCES, FIRST_REST_MS, seen
from cairn.protocol.signing import SigningKey
from cairn.rooms.outbox.lanes import lane_of, share_lanes
from cairn.rooms.outbox.outbound_log import CURSORS, ROWS, OutboundLog, subscribe
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.rooms.outbox.subscribers import WINDOW_BYTES
from cairn.runtime.batcher import LONGEST_BEAT_S
from cairn.runtime.errors import Unavailable
from cairn.runtime.load import load
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


@pytest.fixture
async def local(tmp_path, monkeypatch):
    async def deliver(self, edus, pdus, patience_s, sealed_ms):
        await local.gate.wait()
        local.delivered += edus
        local.transmitters.add(self)
        return True

    monkeypatch.setattr(Transmitter, "deliver", deliver)
    monkeypatch.setattr(sender, "ACKNOWLEDGE_INTERVAL_S", 0.02)
    (key := tmp_path / "key").write_text(SigningKey.generate("cairn.test").to_text())
    async with LocalCluster(tmp_path, shards=2) as local:
        local.delivered, local.transmitters, local.gate = [], set(), asyncio.Event()
        local.gate.set()
        clusters = [local.cluster, local.add_front()[0]]
        await eventually(lambda: all(len(each.view.fronts()) == 2 for each in clusters))
        fronts = [
            Front(each.node, local.server_name, key, local.settings, each) for each in clusters
        ]
        local.senders = [front.service(sender.Sender) for front in fronts]
        local.clusters, local.fronts = clusters, fronts
        yield local
        for front in fronts:
            front.stop()


def add(local, json, server="b.test"):
    edu = DurableEdu([server], json, "")
    return local.on_shard(0, lambda shard: shard.local(OutboundLog).add_edu(edu))


def is_trimmed(local):
    return local.on_shard(0, lambda shard: not list(ROWS.under(shard)))


async def test_an_unexpected_error_in_reading_a_shard_loses_nothing(local, monkeypatch):
    def fail_once(encoded, decode=sender._decode_row):
        monkeypatch.setattr(sender, "_decode_row", decode)
        raise ZeroDivisionError

    monkeypatch.setattr(sender, "_decode_row", fail_once)
    for json in (b"1", b"2"):
        await add(local, json)
    await eventually(partial(is_trimmed, local))
    assert local.delivered == [b"1", b"2"]


async def test_it_follows_a_shard_that_reopens_and_takes_more_than_a_window(local):
    rows = [bytes([number]) * (WINDOW_BYTES // 8) for number in range(30)]
    for number, json in enumerate(rows):
        await add(local, json)
        if number % 20 == 5:
            await local.reopen(0)
    await eventually(partial(is_trimmed, local))
    assert local.delivered == rows


async def test_with_everything_delivered_it_makes_no_calls(local, monkeypatch):
    await add(local, b"1")
    await eventually(partial(is_trimmed, local))
    calls = []
    for cluster in local.clusters:
        monkeypatch.setattr(cluster, "send", lambda *call: calls.append(call))
    await asyncio.sleep(20 * sender.ACKNOWLEDGE_INTERVAL_S)
    assert calls == []


async def test_senders_are_added_for_many_servers_and_dropped_after_them_and_nothing_is_lost(
    local, monkeypatch
):
    async def has_senders(count):
        await add(local, b"more", in_first_lane)
        return sum(bool(each._assignments) for each in local.senders) == count

    in_first_lane = next(name for n in range(9999) if not lane_of(name := f"t{n}.test"))
    await eventually(partial(has_senders, 1))
    local.gate.clear()
    rows = [b"%d" % number for number in range(sender_count.SERVERS_TO_SPREAD)]
    for json in rows:
        await add(local, json, f"s{json.decode()}.test")
    await eventually(partial(has_senders, 2))
    await eventually(lambda: not and_(*(each._assignments[0].mask for each in local.senders)))
    local.gate.set()
    await eventually(partial(is_trimmed, local))
    assert sorted(json for json in local.delivered if json != b"more") == sorted(rows)
    assert len({each._equipment for each in local.transmitters}) == 2
    for name, value in ("SERVERS_TO_SPREAD", 999), ("SILENT_SERVERS", 99), ("GATHER_AFTER_S", 0.1):
        monkeypatch.setattr(sender_count, name, value)
    await eventually(partial(has_senders, 1))
    await eventually(partial(is_trimmed, local))


async def test_lanes_come_and_go_and_a_sender_repeats_nothing_on_those_that_it_keeps(
    local, monkeypatch
):
    async def send_to_all():
        for server in servers:
            rows.append(b"%d" % len(rows))
            await add(local, rows[-1], server)
        await eventually(lambda: set(local.delivered) == set(rows))

    monkeypatch.setattr(sender._Assignment, "_acknowledge_if_due", lambda *_, **__: False)
    names, rows = [front.name for front in local.fronts], []
    own, servers = share_lanes(names, 2)[names[0]], [f"s{number}.test" for number in range(20)]
    await local.call(sender_count.change_senders, 0, 0, 2)
    await eventually(lambda: [a.mask for a in local.senders[0]._assignments] == [own])
    await send_to_all()
    assert len({each._equipment for each in local.transmitters}) == 2
    with monkeypatch.context() as patch:
        patch.setattr(View, "fronts", lambda view: names[:1])
        await eventually(lambda: [len(each._assignments) for each in local.senders] == [2, 0])
        await send_to_all()
    await eventually(lambda: [len(each._assignments) for each in local.senders] == [1, 1])
    await send_to_all()
    kept = [row for row, to in zip(rows, servers * 3, strict=True) if own >> lane_of(to) & 1]
    assert {local.delivered.count(row) for row in kept} == {1}


async def test_one_failed_catch_up_doubles_the_rest_once_even_while_pushes_are_held(
    local, monkeypatch
):
    attempts = []

    async def fail(self, edus, pdus, patience_s, sealed_ms):
        attempts.append(edus)
        return False

    monkeypatch.setattr(Transmitter, "deliver", fail)
    monkeypatch.setattr(load, "hold_s", lambda longest_s: longest_s)
    await add(local, b"1")
    await eventually(partial(is_trimmed, local))
    await local.call(seen, "b.test")
    await eventually(lambda: len(attempts) > 1)
    await asyncio.sleep(3 * LONGEST_BEAT_S)
    absence = await local.on_shard("b.test", lambda shard: ABSENCES.get(shard, "b.test"))
    assert (attempts, absence.rest_ms) == ([[b"1"]] * 2, 2 * FIRST_REST_MS)


async def test_what_a_dead_sender_held_is_sent_by_the_next(local, monkeypatch):
    await add(local, b"1")
    await eventually(partial(is_trimmed, local))
    local.gate.clear()
    await add(local, b"2")
    await eventually(
        lambda: local.on_shard(0, lambda shard: any(c.behind for c in CURSORS.get(shard)))
    )
    dead, heir = local.fronts if local.senders[0]._assignments else local.fronts[::-1]
    dead.stop()
    monkeypatch.setattr(View, "fronts", lambda view: [heir.name])
    await eventually(lambda: heir.service(sender.Sender)._assignments)
    local.gate.set()
    await eventually(partial(is_trimmed, local))
    assert local.delivered == [b"1", b"2"]


async def test_progress_that_overtakes_a_subscription_is_reported_again(local, monkeypatch):
    async def call(operation, *arguments):
        if operation is subscribe and arguments[0] == 0:
            local.gate.set()
            await eventually(lambda: not stream.progress.behind and not stream.is_acknowledging)
        return await real(operation, *arguments)

    local.gate.clear()
    await add(local, b"1")
    (sending,) = await eventually(lambda: [each for each in local.senders if each._assignments])
    stream, real = sending._assignments[0]._streams[0], sending._front.cluster.call
    await eventually(lambda: stream.acknowledged.cursor.behind)
    monkeypatch.setattr(sending._front.cluster, "call", call)
    stream.pushes.put_nowait(None)
    await eventually(partial(is_trimmed, local))


async def test_a_shard_that_is_too_busy_at_first_still_learns_that_lanes_were_given_up(
    local, monkeypatch
):
    """For a moment, one front takes the other for dead. The later subscription moves cursors."""

    async def call(operation, *arguments):
        if operation is subscribe and arguments[0] == 0 and not refused:
            refused.append(arguments)
            raise Unavailable("The shard is overloaded")
        return await real(operation, *arguments)

    def has_subscribers(count):
        return local.on_shard(0, lambda shard: len(shard.local(OutboundLog)._subscribers) == count)

    await eventually(partial(has_subscribers, 1))
    (other,) = [each for each in local.senders if not each._assignments]
    refused, real = [], other._front.cluster.call
    other._take_lanes(1 << lane_of("b.test"))
    await eventually(partial(has_subscribers, 2))
    monkeypatch.setattr(other._front.cluster, "call", call)
    other._take_lanes(0)
    await add(local, b"1")
    await eventually(partial(is_trimmed, local))
    assert refused and local.delivered == [b"1"]


async def test_a_front_that_was_long_without_the_first_lane_does_not_gather_the_senders(
    local, monkeypatch
):
    def holders():
        return [each for each in local.senders if any(a.mask & 1 for a in each._assignments)]

    await local.call(sender_count.change_senders, 0, 0, 2)
    await eventually(lambda: all(s._assignments for s in local.senders) and len(holders()) == 1)
    (first,), later = holders(), sender_count.monotonic_s() + 2 * sender_count.GATHER_AFTER_S
    first.review_count()
    with monkeypatch.context() as patch:
        others = [front.name for front in local.fronts if front is not first._front]
        patch.setattr(View, "fronts", lambda view: others)
        await eventually(lambda: not first._assignments)
        monkeypatch.setattr(sender_count, "monotonic_s", lambda: later)
    await eventually(lambda: holders() == [first])
    with monkeypatch.context() as patch:
        patch.setattr(first._front.cluster, "call", lambda *_: pytest.fail("It gathered them"))
        first.review_count()


async def test_a_sender_that_gives_up_lanes_neither_repeats_rows_nor_sends_on_those_lanes(
    local, monkeypatch
):
    monkeypatch.setattr(sender._Assignment, "_acknowledge_if_due", lambda *_, **__: False)
    await add(local, b"sent")
    await eventually(lambda: local.delivered)
    (sending,) = [each for each in local.senders if each._assignments]
    (assignment,), held = sending._assignments, []
    with monkeypatch.context() as patch:
        patch.setattr(assignment._key_order, "hold", lambda *row: held.append(row) or True)
        await add(local, b"held", "c.test")
        await eventually(lambda: held)
    sending._take_lanes(1 << lane_of("b.test"))
    assignment._release(*held[0])
    await add(local, b"last")
    await eventually(lambda: b"last" in local.delivered)
    assert local.delivered == [b"sent", b"last"]
