"""`cairn compact` on a server that is busy or failing, and when the command itself is stopped."""

import asyncio
import json
from types import SimpleNamespace

import click
import pytest
from click.testing import CliRunner

from cairn.api.admin import budget
from cairn.cli import batches, connect
from cairn.cli.commands import compact
from cairn.cluster.sealed import settle, upkeep, usage
from cairn.cluster.settings import Settings
from cairn.rooms.compaction import cutting
from cairn.rooms.compaction.auditing import free_space_now, records_written
from cairn.rooms.compaction.operations import Compaction, compact_room
from cairn.rooms.store import schema
from cairn.services.budget.by_hand import ByHand
from sim.clients import Client
from sim.target import Target
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import new_room, say


def chat(shard, messages):
    room = new_room(shard)
    for _ in range(messages):
        say(room, "words " * 100)
        shard.pause()
    return room


@pytest.mark.parametrize("is_busy", [True, False])
async def test_a_busy_shard_frees_what_was_cut_and_puts_off_the_rest(
    tmp_path, monkeypatch, is_busy
):
    monkeypatch.setattr(upkeep, "SNAPSHOT_DELAY_S", 0)

    def work(shard):
        room = chat(shard, 100)
        settle(shard)
        compact_room(shard, room.room_id)
        for _ in range(100):
            say(room, "words " * 100)
        shard.wants_snapshot, written = False, records_written(shard, 0)
        if is_busy:
            say(room)
        free_space_now(shard, 0, written)
        assert usage(shard)["messages"].sealed_rows == (0 if is_busy else 100)
        assert shard.wants_snapshot != is_busy
        upkeep.seal_when_quiet(shard)
        assert shard.wants_snapshot

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


async def test_a_cut_looks_up_few_anchors_and_a_short_room_none(tmp_path, monkeypatch):
    looked_up, get = [], schema.ANCHORS.get

    def prepare(shard):
        return chat(shard, 200).room_id

    def work(shard):
        with monkeypatch.context() as patch:
            patch.delattr(cutting, "choose_cut")
            assert compact_room(shard, room_id, 300).events == 0
        monkeypatch.setattr(schema.ANCHORS, "get", lambda *at: looked_up.append(at) or get(*at))
        assert compact_room(shard, room_id, 100).events == 104
        assert 0 < len(set(looked_up)) < 10

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, prepare)
        await local.reopen(0)
        await local.on_shard(0, work)


async def test_nothing_more_is_begun_for_a_command_that_has_gone(monkeypatch):
    begun, may_end, earlier = [], asyncio.Event(), asyncio.all_tasks()

    async def call(operation, *arguments):
        begun.append(operation)
        await may_end.wait()
        return Compaction("!a", 0, 0, None)

    async def everywhere(*_):
        return [0] * 8

    async def wish(kind, empty):
        return kind(keep_newest=1, at_once=True)

    view = SimpleNamespace(plan=[], workers={}, level=7)
    cluster = SimpleNamespace(call=call, call_all=everywhere, view=view)
    by_hand = ByHand(SimpleNamespace(cluster=cluster))
    front = SimpleNamespace(service=lambda _: by_hand, settings=Settings({}))
    monkeypatch.setattr("cairn.services.budget.by_hand.LOOK_S", 0)
    requests = [SimpleNamespace(front=front, json=wish, is_dispensable=False) for _ in range(5)]
    work = [budget.reclaim(requests[0]), *(budget.compact(each, "!a") for each in requests[1:])]
    tasks = list(map(asyncio.create_task, work))
    while len(set(begun)) < 2:
        await asyncio.sleep(0)
    for request, task in zip(requests, tasks, strict=True):
        if request.is_dispensable:
            task.cancel()
    may_end.set()
    await eventually(lambda: asyncio.all_tasks() <= earlier)
    assert len(begun) == 2


async def test_the_command_outlasts_a_restart_of_its_node(start_cairn):
    server = start_cairn()
    ada = await Client(Target.of(server)).register("ada")
    room_id = await ada.create_room()
    for _ in range(5):
        await ada.send(room_id, {"msgtype": "m.text", "body": "hi"})
    client, (node,) = connect.AdminClient(server.data), server.nodes()
    assert client.persist("GET", f"{budget.ADMIN}/rooms")["rooms"] == [room_id]
    server.kill(node)
    assert "Start one first" in server.run("compact", check=False, timeout_seconds=60).stderr
    path = f"{budget.ADMIN}/rooms/{room_id}/compact"
    cut = asyncio.create_task(asyncio.to_thread(client.persist, "POST", path, {"keep_newest": 1}))
    await asyncio.sleep(0.1)
    server.restart(node)
    assert (await cut)["checkpoint"]["number"] == 1


def test_the_command_retries_only_what_it_is_asked_to_and_not_for_ever(monkeypatch):
    later, never = (429, {"error": "Later", "retry_after_ms": 1}), (404, {"error": "Never"})
    client, replies = object.__new__(connect.AdminClient), iter([later, later, (200, {}), never])
    monkeypatch.setattr(connect, "RETRY_REST_S", 0)
    client.request = lambda *_: next(replies, later)
    assert client.persist("POST", "/") == {}
    with pytest.raises(click.ClickException, match="Never"):
        client.persist("POST", "/")
    monkeypatch.setattr(connect, "RECOVERY_PATIENCE_S", 0.01)
    with pytest.raises(click.ClickException, match="Later"):
        client.persist("POST", "/")


@pytest.mark.parametrize("is_finalized", [True, False])
async def test_the_command_asks_once_for_each_shard(cairn, monkeypatch, is_finalized):
    ada, rooms = await Client(Target.of(cairn)).register(f"ada{is_finalized:d}"), []
    count = connect.AdminClient(cairn.data).call("GET", f"{budget.ADMIN}/rooms")["shards"]
    while len({compact.shard_of(each, count) for each in rooms}) == len(rooms):
        rooms.append(room_id := await ada.create_room())
        await ada.send(room_id, {"msgtype": "m.text", "body": "hi"})
    paths, request = [], connect.AdminClient.request

    def noted(client, method, path, *rest):
        paths.append(path)
        return request(client, method, path, *rest)

    listed = connect.AdminClient(cairn.data).call("GET", f"{budget.ADMIN}/rooms")
    monkeypatch.setattr(connect.AdminClient, "request", noted)
    monkeypatch.setattr(compact, "FROM_LEVEL", compact.FROM_LEVEL if is_finalized else 1000)
    options = ["--keep-newest=0", "--at-once", "--yes", "--json", f"--dir={cairn.data}"]
    result = await asyncio.to_thread(CliRunner().invoke, compact.command, options)
    assert sorted(each["room_id"] for each in json.loads(result.stdout)["rooms"]) == sorted(rooms)
    shards = {compact.shard_of(room_id, count) for room_id in listed["rooms"]}
    asked = [path for path in paths if path.endswith("/compact")]
    assert len(asked) == len(shards if is_finalized else listed["rooms"])


async def test_a_room_that_fails_hides_no_cut_before_it(cairn):
    ada = await Client(Target.of(cairn)).register("cleo")
    first, last = await ada.create_room(), await ada.create_room()
    client, path = connect.AdminClient(cairn.data), f"{budget.ADMIN}/compact"
    wish = {"rooms": [first, "!unknown:cairn.test", last], "keep_newest": 0, "at_once": True}
    (done,) = client.call("POST", path, wish)["rooms"]
    assert (done["room_id"], done["checkpoint"]["number"]) == (first, 1)
    assert client.request("POST", path, wish | {"rooms": wish["rooms"][1:]})[0] == 404
    assert client.call("POST", path, wish | {"rooms": []}) == {"rooms": []}
    assert client.request("POST", path, wish | {"rooms": [last] * 1001})[0] == 400
    assert client.call("POST", path, wish | {"rooms": [last]})["rooms"][0]["events"]


def test_the_command_asks_again_for_the_rooms_that_a_reply_lacks():
    client = SimpleNamespace(persist=lambda _, path, body, timeout_s: {"rooms": body["rooms"][:2]})
    groups = [list("abcde"), [], list("f")]
    assert batches.post_rooms(client, "", "/", groups, {}) == list("abcdef")
