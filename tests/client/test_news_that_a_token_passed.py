"""No token passes news that its device was not sent."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.protocol.canonical import decode_json
from cairn.rooms.sync import missed_updates as past
from cairn.rooms.sync import state_news
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.sync.missed_updates import Span, read_past
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from cairn.rooms.views.updates import _start
from cairn.services.sync.sliding.connections import _Connection
from cairn.services.sync.sliding.lists import Selection
from tests.client.readers import bodies, section, timeline
from tests.client.slow_shard import SlowShard
from tests.client.test_sliding_sync import Connection, window
from tests.client.test_sync import shared_room
from tests.client.test_tails import chunk_of
from tests.federation.test_past_the_horizon import expire_now
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

MEMBER = "m.room.member"


async def test_a_room_out_of_view_that_stirs_while_its_shard_is_asked_is_sorted_again(monkeypatch):
    shard = SlowShard(monkeypatch, news=[])
    sorted_by = Selection(cards={"!a": shard.tail.card})
    connection = SimpleNamespace(_selection=sorted_by, _reader=shard.reader)
    await shard.harvest()
    shard.push(*chunk_of([6]).lines)
    assert _Connection._has_slid_meanwhile(connection, await shard.answered())


async def test_a_connection_is_told_of_leaving_a_room_that_slid_out(ada):
    left = await ada.create_room()
    connection = Connection(ada, lists=window(0))
    assert set((await connection.next())["rooms"]) == {left}
    other = await ada.create_room()
    await connection.next()
    await ada.act(left, "leave")
    await ada.say(other, "on top")
    await connection.next()
    connection.body["lists"] = window(9)
    (event,) = (await connection.next())["rooms"][left]["timeline"]
    assert event["content"]["membership"] == "leave"
    assert set((await Connection(ada, lists=window(9)).next())["rooms"]) == {other}


async def test_a_room_that_returns_to_the_window_says_that_nobody_types(ada, bob):
    room = await shared_room(ada, bob)
    connection = Connection(bob, lists=window(0), extensions={"typing": {"enabled": True}})

    async def typists():
        return (await connection.next())["extensions"]["typing"]["rooms"][room]["content"]

    await ada.call("PUT", "rooms", room, "typing", ada.user_id, body={"typing": True})
    assert await typists() == {"user_ids": [ada.user_id]}
    await bob.create_room()
    await connection.next()
    await ada.call("PUT", "rooms", room, "typing", ada.user_id, body={"typing": False})
    await ada.say(room, "back")
    assert await typists() == {"user_ids": []}


async def test_a_new_owner_ends_typing_within_what_its_first_follower_missed(tmp_path, monkeypatch):
    # The job that expires typists may or may not have run by then.
    monkeypatch.setattr(past, "Typists", type("Typists", (past.Typists,), {}))

    def follow(shard):
        room = new_room(shard)
        start = _start(shard, room.room_id).start
        span = Span(room.room_id, start.lineage.current, 0, start.position)
        return read_past(shard, 0, [span])[room.room_id].typing

    async with LocalCluster(tmp_path) as local:
        assert (await local.on_shard(0, follow)).user_ids == []


def state_since(room, since, is_lazy):
    view = View(1, state=EventFilter(lazy_load_members=is_lazy))
    want = Want(room.room_id, standing_of(room, ADA).position)
    (news,) = catch_up(room.shard, 0, Question(Viewer(ADA), [view], [want], since)).joined
    return {(e["type"], e["state_key"]): e["content"] for e in map(decode_json, news.state)}


@pytest.mark.parametrize("newcomers", [3, 10])
async def test_a_lazy_sync_after_a_long_gap_has_its_bans(tmp_path, monkeypatch, newcomers):
    monkeypatch.setattr(state_news, "MAX_LAZY_MEMBER_CHANGES", 3)

    def ban_in_a_crowd(shard):
        branch = Branch(room := new_room(shard))
        receive(room, branch.member("@eve:a.test"))
        since = shard.position
        receive(room, branch.member("@eve:a.test", "ban", ADA))
        receive(room, *(branch.member(f"@{n}:a.test") for n in range(newcomers)))
        say(room)
        return state_since(room, since, is_lazy=True)

    async with LocalCluster(tmp_path) as local:
        state = await local.on_shard(0, ban_in_a_crowd)
    assert state == {(MEMBER, "@eve:a.test"): {"membership": "ban"}}


async def test_churn_that_is_too_long_to_follow_hides_no_departure(tmp_path, monkeypatch):
    def churn(shard):
        branch = Branch(room := new_room(shard))
        receive(room, *map(branch.member, (eve, fay, gil)))
        since = shard.position
        receive(room, branch.member(eve, "ban", ADA), branch.member(fay, "leave"))
        receive(room, *(branch.member(gil, displayname=str(n)) for n in range(20)))
        say(room)
        return state_since(room, since, is_lazy=True)

    eve, fay, gil = (f"@{name}:a.test" for name in ("eve", "fay", "gil"))
    monkeypatch.setattr(state_news, "MAX_FOLLOWED_CHANGES", 10)
    async with LocalCluster(tmp_path) as local:
        state = await local.on_shard(0, churn)
    assert state == {(MEMBER, eve): {"membership": "ban"}, (MEMBER, fay): {"membership": "leave"}}


@pytest.mark.parametrize("source", ["front", "shard", "horizon"])
async def test_a_key_that_resolution_removes_is_cleared(cairn, ada, peers, source):
    server = await peers.add_server()
    link, moderator, eve = peers.link(server), server.user("moderator"), server.user("eve")
    room_id = await ada.create_room(power_level_content_override={"users": {moderator: 50}})
    room = await link.join(room_id, moderator)
    fork, wanted = list(room.tips.values()), '{"room":{"timeline":{"limit":1}}}'
    closing = room.build(
        server.signer, moderator, "m.room.join_rules", {"join_rule": "invite"}, state_key=""
    )
    join = room.build(
        server.signer, eve, MEMBER, {"membership": "join"}, state_key=eve, parents=fork
    )
    assert not await link.send([join])
    await ada.now(wanted)
    assert not await link.send([closing])
    assert (MEMBER, eve) not in await ada.state(room_id)
    if source == "horizon":  # The state at the device's token is no longer known.
        for number in range(5):
            await ada.say(room_id, str(number))
        await asyncio.to_thread(cairn.run, "compact", "--room", room_id, "--keep-newest", "1")
        await expire_now(cairn, room_id)
    reply = await ada.now(wanted if source == "front" else wanted + " ")
    state = section(reply, room_id)["state"]["events"]
    assert [e["content"] for e in state if e["state_key"] == eve] == [{"membership": "leave"}]


async def test_key_changes_name_one_who_left_only_after_the_range(ada, bob):
    room = await shared_room(ada, bob)
    start = (await ada.now())["next_batch"]
    await bob.call("PUT", "devices", bob.device_id, body={"display_name": "Phone"})
    end = (await ada.now())["next_batch"]
    await bob.act(room, "leave")
    changes = await ada.ask("GET", "/_matrix/client/v3/keys/changes", from_=start, to=end)
    assert changes.ok() == {"changed": [bob.user_id], "left": []}


@pytest.mark.parametrize("api", ["sync", "sliding"])
async def test_a_message_comes_with_every_key_that_waits(ada, bob, api):
    room = await shared_room(ada, bob)
    connection = Connection(bob, lists=window(1), extensions={"to_device": {"enabled": True}})
    await (bob.now() if api == "sync" else connection.next())
    for number in range(102):
        messages = {bob.user_id: {"*": {"n": number}}}
        await ada.call("PUT", "sendToDevice", "key", str(number), body={"messages": messages})
    await ada.say(room, "needs the last")
    if api == "sync":
        events, keys = timeline(reply := await bob.now(), room), reply["to_device"]
    else:
        reply = await connection.next()
        events, keys = reply["rooms"][room]["timeline"], reply["extensions"]["to_device"]
    assert (bodies(events), len(keys["events"])) == (["needs the last"], 102)
