"""`cairn verify` looks up no anchor of a sound room, and still names each wrong one."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from cairn.cluster.sealed import settle
from cairn.rooms.compaction import verifying
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.repair.operations import damaged_rooms, verify_anchors, verify_further
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.schema import ANCHORS, MESSAGES, NODES
from cairn.services.budget.verifying import _check_in_pieces
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say


def talk(shard):
    room, said = new_room(shard), []
    for number in range(40):
        said.append(say(room))
        with room.writing():
            content = {"membership": "join", "displayname": str(number)}
            said.append(room.send(ADA, "m.room.member", content, ADA))
        if number == 30:
            settle(shard)
    compact_room(shard, room.room_id, 40)
    return room, said


def test_a_sound_room_needs_no_look_up(on_shard, monkeypatch):
    def work(shard):
        room, _ = talk(shard)
        with monkeypatch.context() as patch:
            patch.setattr(EventStore, "find", None)
            patch.setattr(AuthGraph, "node", lambda graph, n: nodes.append(n) or node(graph, n))
            assert verify_room(shard, room.room_id, defers_anchors=True).problems == []
            assert verify_anchors(shard, 0) == []
        assert room.state_number(("m.room.member", ADA)) not in nodes

    monkeypatch.setattr(verifying, "MANY_EVENTS", 1)
    nodes, node = [], AuthGraph.node
    on_shard(work)


@pytest.mark.parametrize("pair", [(1, 3), (50, 70)], ids=["state", "messages"])
def test_swapped_anchors_are_named_by_every_route(on_shard, pair):
    def work(shard):
        room, said = talk(shard)
        ids = [said[place].event.event_id for place in pair]
        keys = list(map(room.events.fingerprint, ids))
        for key, other in zip(keys, [ANCHORS.get(shard, key) for key in keys[::-1]], strict=True):
            ANCHORS.put(shard, key, other)
        faults = [f"The anchor of {each} leads to another event" for each in ids]
        assert verify_room(shard, room.room_id).problems == faults
        named = [f"{room.room_id}: {fault}" for fault in faults]
        assert verify_anchors(shard, 0) == named  # As on an owner that has just taken over.
        verify_room(shard, room.room_id, defers_anchors=True)
        assert verify_anchors(shard, 0, room.room_id) == named

    on_shard(work)


def test_a_body_that_is_no_longer_json_is_named(on_shard):
    def work(shard):
        room, said = talk(shard)
        key = room.events.key(said[78].number)
        MESSAGES.put(shard, key, MESSAGES.get(shard, key)[:-1])
        (problem,) = verify_room(shard, room.room_id).problems
        assert said[78].event.event_id in problem

    on_shard(work)


def test_changed_content_is_named_though_the_id_does_not_cover_it(on_shard):
    def work(shard):
        room, said = talk(shard)
        key = room.events.key(said[78].number)
        MESSAGES.put(shard, key, MESSAGES.get(shard, key).replace(b'"body":"', b'"body":"not '))
        (problem,) = verify_room(shard, room.room_id).problems
        assert said[78].event.event_id in problem

    on_shard(work)


@pytest.mark.parametrize("wrong", [{"membership": "ban"}, {"origin_server_ts": 1}])
def test_a_wrong_field_in_the_auth_graph_is_named(on_shard, wrong):
    def work(shard):
        room, said = talk(shard)
        row = msgspec.msgpack.encode(replace(room.graph.node(number := said[5].number), **wrong))
        NODES.put(shard, room.events.key(number), row)
        problems = verify_room(shard, room.room_id, defers_anchors=True).problems
        assert problems == [f"State event {number} is not what the auth graph says"]

    on_shard(work)


def test_a_wrong_link_in_the_auth_graph_is_named(on_shard):
    def work(shard):
        room, said = talk(shard)
        node = room.graph.node(said[5].number)
        auth = tuple(said[1].number if n == said[3].number else n for n in node.auth)
        row = msgspec.msgpack.encode(replace(node, auth=auth))
        NODES.put(shard, room.events.key(said[5].number), row)
        problems = verify_room(shard, room.room_id, defers_anchors=True).problems
        assert problems == [f"The auth graph has the wrong links for {said[5].event.event_id}"]

    on_shard(work)


async def test_a_long_timeline_is_checked_in_pieces_through_a_takeover(tmp_path, monkeypatch):
    def damage(shard):
        room, said = talk(shard)
        numbers = [said[place].number for place in (44, 78)]
        for number in numbers:
            MESSAGES.delete(shard, room.events.key(number))
        return room.room_id, numbers

    async def call(*arguments):
        calls.append(arguments[0])
        if len(calls) == 4:
            await local.reopen(0)
        return await local.call(*arguments)

    calls, front = [], SimpleNamespace(cluster=SimpleNamespace(call=call))
    monkeypatch.setattr(verifying, "PIECE_ROWS", 5)
    monkeypatch.setattr(verifying, "MAX_PAGE", 5)
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id, numbers = await local.on_shard(0, damage)
        problems = (await _check_in_pieces(front, room_id)).problems
        assert problems == [f"{room_id} lacks the body of event {number}" for number in numbers]
        assert calls.count(verify_room) == 2
        assert (await local.call(damaged_rooms, 0)).first == [room_id]


def test_a_new_owner_reads_its_rooms_again_in_pieces(on_shard, monkeypatch):
    def work(shard):
        room, said = talk(shard)
        ANCHORS.delete(shard, room.events.fingerprint(said[78].event.event_id))
        calls = 1
        while (problems := verify_anchors(shard, 0)) is None:
            calls += 1
        assert problems == [f"{room.room_id}: Event {said[78].number} has no anchor"]
        assert calls >= 40 // 5

    monkeypatch.setattr(verifying, "PIECE_ROWS", 5)
    monkeypatch.setattr(verifying, "MAX_PAGE", 5)
    on_shard(work)


async def test_a_second_check_and_a_cut_hide_nothing_from_the_first(tmp_path, monkeypatch):
    def damage(shard):
        room, said = talk(shard)
        MESSAGES.delete(shard, room.events.key(said[74].number))
        return room.room_id, said[74].number

    async def call(operation, *arguments):
        if operation is verify_further and not overtaken:
            await local.call(compact_room, room_id, 8)
            overtaken.append(await local.call(verify_room, room_id, False, True))
        return await local.call(operation, *arguments)

    overtaken, front = [], SimpleNamespace(cluster=SimpleNamespace(call=call))
    monkeypatch.setattr(verifying, "PIECE_ROWS", 5)
    monkeypatch.setattr(verifying, "MAX_PAGE", 5)
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id, number = await local.on_shard(0, damage)
        problems = (await _check_in_pieces(front, room_id)).problems
        assert problems == overtaken[0].problems == [f"{room_id} lacks the body of event {number}"]
