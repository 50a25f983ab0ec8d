"""A cut that would mostly copy is made only on an order, and the room pays for what stays."""

from contextlib import suppress
from random import Random

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.upkeep import live_bytes
from cairn.protocol.errors import MatrixError
from cairn.rooms import pins
from cairn.rooms.actions.sent_events import sent_before
from cairn.rooms.compaction import cutting, worth
from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.compaction.growth import floor_growth, set_frozen
from cairn.rooms.compaction.operations import compact_room, compacting, expire_anchors
from cairn.rooms.compaction.retention import compact_with_all
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.model import Found
from cairn.rooms.outbox import debts
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import require_room
from cairn.rooms.store.schema import PACKED_PINS, PINNED
from cairn.runtime.clock import now_ms
from cairn.services.budget import owned
from tests.budget.floods import noise
from tests.budget.test_floods_of_rows import both_engines, no_rest  # noqa: F401
from tests.budget.test_frozen_rooms import send
from tests.rigs.local import LocalCluster
from tests.rigs.members import text
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say


def pin(room, event_ids):
    send(room, ADA, "m.room.pinned_events", {"pinned": event_ids}, "")


def reply(room, event_ids):
    for root in event_ids:
        relation = {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}
        send(room, ADA, "m.room.message", text("+") | relation)


def large_messages(shard, count):
    room = new_room(shard)
    sent = [shard.pause() or say(room, noise(50_000)).event.event_id for _ in range(count)]
    settle(shard)
    return room, sent


def is_offered(shard):
    (ages,) = message_ages(shard, 0)
    return min(ages.ends_ms) <= now_ms()


@pytest.mark.parametrize("hold", [pin, reply])
async def test_such_a_cut_waits_until_it_pays(tmp_path, monkeypatch, hold):
    def work(shard):
        monkeypatch.setattr(worth, "REVIEW_S", 3600)
        room, sent = large_messages(shard, 30)
        hold(room, sent)
        with pytest.raises(MatrixError, match="more disk than it frees"):
            compact_room(shard, room.room_id, 1 if hold is pin else 30)
        assert (room.head.cut, pins.held(room), is_offered(shard)) == (0, [], False)
        monkeypatch.setattr(worth, "REVIEW_S", -1)
        assert is_offered(shard) is (hold is reply)
        pin(room, sent[:2])
        assert is_offered(shard)
        assert (worth.least_cut(room) == 0) is (hold is pin), "Unpinned, it is cut as any other"
        assert compact_room(shard, room.room_id).events

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        await local.on_shard(0, work)


@pytest.mark.parametrize(
    ("level", "is_away", "run", "is_cut"),
    [(7, False, 2, True), (7, True, 2, False), (7, True, 5, True), (8, True, 2, True)],
)
async def test_what_an_absent_server_needs_for_our_redactions_bars_a_cut_only_if_it_is_whole(
    tmp_path, monkeypatch, level, is_away, run, is_cut
):
    assert await cuts_among_redactions(tmp_path, monkeypatch, is_away, run, level=level) == is_cut


async def test_but_not_for_those_whose_targets_came_after_it_left(tmp_path, monkeypatch):
    assert await cuts_among_redactions(tmp_path, monkeypatch, True, 2, holds_targets=False)


async def test_of_those_a_room_keeps_the_newest_that_fit_the_share(tmp_path, monkeypatch, caplog):
    def redact_later(room, target):
        for _ in range(2):
            room.shard.pause() or say(room, noise(20_000))
        send(room, ADA, "m.room.redaction", {"redacts": target.event.event_id})
        return room.head.last

    def work(shard):
        receive(room := new_room(shard), Branch(room).member("@bob:away.test"))
        had = say(room)
        debts.owe(shard, 0, "away.test", {room.room_id: had.number + 1})
        needed, others = redact_later(room, had), []
        for _ in range(3):
            others += [redact_later(room, say(room)) for _ in range(20)]
            compact_one_room(shard, room.room_id, None, None, False)
            first, *rest = dict(debts.essentials_for(shard, room.room_id, "away.test", 0))
            assert first == needed and 4 < len(rest) < 10 and rest == others[-len(rest) :]
            assert set(pins.held(room)) >= {n - back for n in (first, *rest) for back in range(3)}
            assert len(pins.held(room)) < 40
        assert "may miss" in caplog.text

    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)
    async with LocalCluster(tmp_path, shards=1, budget=30_000_000, level=7) as local:
        await local.on_shard(0, work)


async def test_from_level_8_each_keeps_two_generations_of_skeletons(tmp_path, monkeypatch):
    def work(shard):
        receive(room := new_room(shard), Branch(room).member("@bob:away.test"))
        targets, owed = [say(room) for _ in range(60)], []
        debts.owe(shard, 0, "away.test", {room.room_id: room.head.last + 1})
        for target in targets:
            [shard.pause() or say(room, noise(20_000)) for _ in range(2)]
            send(room, ADA, "m.room.redaction", {"redacts": target.event.event_id})
            owed.append(room.head.last)
            if len(owed) % 20 == 0:
                compact_room(shard, room.room_id)
                expire_anchors(shard, room.room_id, 1 << 60)
        assert list(dict(debts.essentials_for(shard, room.room_id, "away.test", 0))) == owed
        assert all(room.events.outline(number - back) for number in owed for back in range(3))
        assert len(pins.held(room)) == len(owed) + 2

    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)
    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        await local.on_shard(0, work)


async def test_a_dead_server_bars_no_cut_of_plain_talk(tmp_path, monkeypatch):
    def work(shard):
        receive(room := new_room(shard), Branch(room).member("@bob:away.test"))
        debts.owe(shard, 0, "away.test", {room.room_id: room.head.last})
        for _ in range(200):
            said = [shard.pause() or say(room, " ".join(choose(words, k=30))) for _ in range(12)]
            send(room, ADA, "m.room.redaction", {"redacts": said[0].event.event_id})
        settle(shard)
        return compact_room(shard, room.room_id).events

    choose, words = Random(0).choices, [f"word{number}" for number in range(500)]
    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)
    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        assert await local.on_shard(0, work)


async def cuts_among_redactions(tmp_path, monkeypatch, is_away, run, holds_targets=True, level=8):
    """Each follows a `run` of large messages, of which an absent server needs two."""

    def work(shard):
        receive(room := new_room(shard), Branch(room).member("@bob:away.test"))
        targets = [say(room, "hi") for _ in range(15)]
        first = room.head.last + 1 if holds_targets else targets[0].number
        for target in targets:
            for _ in range(run):
                say(room, noise(50_000))
            send(room, ADA, "m.room.redaction", {"redacts": target.event.event_id})
            shard.pause()
        settle(shard)
        if is_away:
            debts.owe(shard, 0, "away.test", {room.room_id: first})
        with suppress(worth.NotWorthIt):
            compact_room(shard, room.room_id)
        assert sum(len(body) for _, body in PINNED.under(shard, room.prefix)) < 250_000
        return room.head.cut > 0

    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)
    async with LocalCluster(tmp_path, shards=1, budget=30_000_000, level=level) as local:
        return await local.on_shard(0, work)


async def test_many_pins_among_more_messages_bar_no_cut(tmp_path):
    def work(shard):
        room, sent = large_messages(shard, 80)
        pin(room, sent[:10])
        compact_room(shard, room.room_id)
        return len(pins.held(room))

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        assert await local.on_shard(0, work) >= 10


async def test_small_copies_in_many_rooms_do_not_add_up(tmp_path):
    def work(shard):
        cut = 0
        for number in range(8):
            room = new_room(shard, name=str(number))
            pin(room, [say(room, noise(50_000)).event.event_id for _ in range(4)])
            with suppress(worth.NotWorthIt):
                cut += bool(compact_room(shard, room.room_id).events)
            shard.pause()
        return cut

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        assert await local.on_shard(0, work) == 1


async def test_a_frozen_room_can_be_unpinned_and_no_more(tmp_path):
    def work(shard):
        room, sent = large_messages(shard, 3)
        pin(room, sent)
        set_frozen(shard, room.room_id, True)
        pin(room, sent[:1])
        with pytest.raises(MatrixError, match="frozen"):
            pin(room, sent[1:2])

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


def lasting_cost(shard):
    settle(shard)
    survey = owned.survey(shard, 0)
    return survey.sealed_bytes + sum(survey.rows.stored(shard.store.engine.COMPRESSES))


@both_engines
@pytest.mark.parametrize("order", [compact_one_room, compact_with_all])
@pytest.mark.parametrize("hold", [pin, reply])
async def test_an_ordered_cut_is_made_and_the_room_pays_for_what_stays(
    tmp_path, engine, order, hold
):
    def work(shard):
        room, (secret, *held) = large_messages(shard, 31)
        hold(room, held)
        before = lasting_cost(shard)
        order(shard, room.room_id, 1 if hold is pin else 30, None, False)
        assert room.head.checkpoints > 3, "Only so much is copied before the originals go"
        assert lasting_cost(shard) < before * 1.05
        owned.survey(shard, 0)
        return room.room_id, secret, held

    def check(shard):
        room = require_room(shard, room_id)
        assert not isinstance(room.lookup(secret), Found)
        assert all(len(room.lookup(each).entry.event.content["body"]) == 50_000 for each in held)
        owned.survey(shard, 0)
        assert floor_growth(room) > 30 * 35_000

    async with LocalCluster(tmp_path, shards=1, engine=engine, budget=30_000_000) as local:
        room_id, secret, held = await local.on_shard(0, work)
        await local.reopen(0)
        await local.on_shard(0, check)


async def test_a_packed_body_is_found_redacted_and_let_go(tmp_path):
    def stored(shard):
        settle(shard)
        return live_bytes(shard)[PACKED_PINS.name]

    def work(shard):
        room, sent = large_messages(shard, 6)
        pin(room, sent[:2])
        compact_one_room(shard, room.room_id, None, None, False)
        assert set(map(room.events.require, sent[:2])) <= set(sent_before(room, ADA, 1 << 30)[0])
        before = stored(shard)
        send(room, ADA, "m.room.redaction", {"redacts": sent[0]})
        assert room.lookup(sent[0]).entry.event.content == {}
        assert stored(shard) < before - 30_000
        for _ in range(4):
            pin(room, [])
        compact_one_room(shard, room.room_id, None, None, False)
        assert not isinstance(room.lookup(sent[1]), Found)
        assert stored(shard) == 0

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        await local.on_shard(0, work)


@both_engines
async def test_pins_among_messages_that_pack_to_nothing_grow_no_disk(tmp_path, engine):
    def work(shard):
        rooms = [new_room(shard, name=str(number)) for number in range(8)]
        for room in rooms:
            for _ in range(16):
                say(room, "a" * 60_000)
            pin(room, [say(room, noise(50_000)).event.event_id for _ in range(4)])
            shard.pause()
        before = lasting_cost(shard)
        assert all(compact_room(shard, room.room_id).events for room in rooms)
        assert lasting_cost(shard) < before * 1.05

    async with LocalCluster(tmp_path, shards=1, engine=engine, budget=30_000_000) as local:
        await local.on_shard(0, work)


def wide_ancestry(shard):
    """The tip cites six short messages, each of which cites six large ones."""
    receive(room := new_room(shard), (line := Branch(room)).member(sender := "@bob:far.test"))
    large = [line.say(sender, noise(50_000)) for _ in range(36)]
    short = [line.say(sender, also=[e.event_id for e in large[n:-1:6]]) for n in range(6)]
    receive(room, *large, *short, line.say(sender, also=[e.event_id for e in short[:-1]]))
    settle(shard)
    return room


async def test_the_grandparents_of_an_extremity_count_too(tmp_path):
    def work(shard):
        room = wide_ancestry(shard)
        with suppress(worth.NotWorthIt):
            compact_room(shard, room.room_id)
        assert not room.head.cut
        compact_one_room(shard, room.room_id, None, None, False)
        assert room.head.cut == room.head.last and len(pins.held(room)) > 36
        assert sum(len(body) for _, body in PINNED.under(shard, room.prefix)) < 300_000

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        await local.on_shard(0, work)


async def test_those_of_one_that_comes_after_the_weighing_are_packed(tmp_path):
    def work(shard):
        with compacting(room := wide_ancestry(shard)):
            cutting.make_cut(room, room.head.last, packs=False)
        assert len(pins.held(room)) > 36
        assert sum(len(body) for _, body in PINNED.under(shard, room.prefix)) < 300_000

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        await local.on_shard(0, work)
