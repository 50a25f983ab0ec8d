"""A token from a future that was rolled back is noticed, however far the server has gone since."""

import asyncio
import itertools
import shutil

import msgspec
import pytest

from cairn.cluster.shard.operations import shard_of
from cairn.services.sync_tokens import PREFIX, parse_token, to_text
from tests.client.readers import SLIDING, bodies, section, timeline
from tests.move.moving_rig import patched_program

STALL = """
import os
from cairn.cluster.shard.shard import Shard, Unavailable

def start(shard, call, real=Shard.start):
    if shard.index == 1 and os.path.exists(%r):
        raise Unavailable("The shard is away")
    real(shard, call)

Shard.start = start
"""


async def message(sender, recipient, text):
    body = {"messages": {recipient.user_id: {"*": {"body": text}}}}
    await sender.call("PUT", "sendToDevice", "m.test", text, body=body)


async def slide(member, pos=None, since=None):
    wanted = {"enabled": True, "since": since}
    body = {"lists": {"all": {"timeline_limit": 5}}, "extensions": {"to_device": wanted}}
    return await member.ask("POST", SLIDING, body, pos=pos, timeout=0)


def restart(server, members, while_stopped=lambda: None):
    server.stop()
    while_stopped()
    server.start()
    for member in members:
        member.close()


@pytest.mark.parametrize("is_copied_while_running", [False, True])
async def test_nothing_is_missed_after_an_older_copy_comes_back(
    start_cairn, enrol, tmp_path, is_copied_while_running
):
    server, copy = start_cairn(), tmp_path / "copy"
    members = ada, bob, eve = [await enrol(server, name) for name in ("ada", "bob", "eve")]
    room = await ada.create_room(preset="public_chat")
    await bob.join(room)
    await eve.join(room)

    def back_up():
        shutil.copytree(server.data, copy, ignore=shutil.ignore_patterns("run"))

    def restore():
        shutil.rmtree(server.data)
        shutil.copytree(copy, server.data)

    if is_copied_while_running:
        nodes = server.nodes()
        server.pause(*nodes)
        back_up()
        server.resume(*nodes)
    else:
        restart(server, members, back_up)
    for number in range(12):
        await ada.say(room, "lost")
        await ada.call("PUT", "user", ada.user_id, "account_data", "m.noise", body={"n": number})
        await message(ada, bob, f"lost{number}")
        await message(ada, eve, f"lost-too{number}")
    await bob.now()
    lost_token, slid = bob.since, (await slide(eve)).ok()

    restart(server, members, restore)
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.setting", body={"on": True})
    new = [str(number) for number in range(40)]
    for text in new:
        await message(ada, bob, text)
        await message(ada, eve, "e" + text)
        await ada.say(room, text)

    reply = await bob.sync(30_000)
    assert bodies(reply["to_device"]["events"]) == new
    assert "m.setting" in {event["type"] for event in reply["account_data"]["events"]}
    found = section(reply, room)["timeline"]
    assert found["limited"]
    gap = await bob.read(
        room, "messages", dir="b", limit=99, from_=found["prev_batch"], to=lost_token
    )
    assert bodies(gap.ok()["chunk"][::-1] + found["events"]) == new
    onward = await bob.read(room, "messages", dir="f", limit=99, from_=lost_token)
    assert bodies(onward.ok()["chunk"]) == new
    await ada.say(room, "next")
    assert bodies(timeline(await bob.sync(), room)) == ["next"]

    assert (await slide(eve, slid["pos"])).json()["errcode"] == "M_UNKNOWN_POS"
    afresh = (await slide(eve, since=slid["extensions"]["to_device"]["next_batch"])).ok()
    assert bodies(afresh["extensions"]["to_device"]["events"]) == ["e" + text for text in new]


def with_other_tags(text):
    token = parse_token(text, 250)
    token.tags = {shard: (position, drawn ^ 1) for shard, (position, drawn) in token.tags.items()}
    return token.text()


@pytest.mark.parametrize("nodes", [1, 3])
async def test_nothing_is_missed_with_a_token_from_a_lost_future_of_the_same_era(
    start_cairn, enrol, nodes
):
    """No process can be put back here. Such a token differs from a sound one only in its tags."""
    server = start_cairn(nodes=nodes)
    ada, bob, eve = [await enrol(server, name) for name in ("ada", "bob", "eve")]
    room = await ada.create_room(preset="public_chat")
    await bob.join(room)
    await bob.now()
    await ada.say(room, "new")
    for member in (bob, eve):
        await message(ada, member, member.user_id)
    await bob.now()
    slid = (await slide(eve)).ok()

    bob.since = lost_token = with_other_tags(bob.since)
    reply = await bob.sync()
    assert bodies(reply["to_device"]["events"]) == [bob.user_id]
    assert section(reply, room)["timeline"]["limited"]
    assert bodies(timeline(reply, room)) == ["new"]
    onward = await bob.read(room, "messages", dir="f", limit=99, from_=lost_token)
    assert bodies(onward.ok()["chunk"]) == ["new"]
    await ada.say(room, "next")
    assert bodies(timeline(await bob.sync(), room)) == ["next"]

    assert (await slide(eve, with_other_tags(slid["pos"]))).json()["errcode"] == "M_UNKNOWN_POS"
    afresh = (await slide(eve, since=slid["extensions"]["to_device"]["next_batch"] + "1")).ok()
    assert bodies(afresh["extensions"]["to_device"]["events"]) == [eve.user_id]


async def test_a_restart_is_not_taken_for_a_rollback(start_cairn, enrol):
    server = start_cairn()
    members = ada, bob = [await enrol(server, name) for name in ("ada", "bob")]
    room = await ada.create_room(preset="public_chat")
    await bob.join(room)
    await message(ada, bob, "before")
    await bob.now()
    for _ in range(2):
        restart(server, members)
    await ada.say(room, "after")
    reply = await bob.sync()
    assert bodies(timeline(reply, room)) == ["after"]
    assert not section(reply, room)["timeline"]["limited"]
    assert "to_device" not in reply


async def test_a_shard_that_cannot_vouch_for_its_tag_holds_up_only_its_rooms(
    start_cairn, enrol, tmp_path
):
    stall = tmp_path / "stall"
    server = start_cairn(shards=2, program=patched_program(tmp_path / "bin", STALL % str(stall)))
    names = (f"u{number}" for number in itertools.count())
    while shard_of((bob := await enrol(server, next(names))).user_id, 2):
        pass
    rooms = {}
    while len(rooms) < 2:
        room = await bob.create_room(name=next(names), preset="public_chat")
        rooms[shard_of(room, 2)] = room
    ada = await enrol(server, "ada")
    await ada.join(rooms[1])
    await ada.say(rooms[1], "missed")
    await bob.now()
    token = parse_token(bob.since, 2)
    token.tags[1] = token.tags[1][0], token.tags[1][1] ^ 1
    bob.since = token.text()

    stall.touch()
    await bob.say(rooms[0], "quick")
    async with asyncio.timeout(30):
        assert bodies(timeline(await bob.sync(), rooms[0])) == ["quick"]
    assert parse_token(bob.since, 2).tags[1] == token.tags[1]
    stall.unlink()
    reply = await bob.sync()
    assert section(reply, rooms[1])["timeline"]["limited"]
    assert bodies(timeline(reply, rooms[1])) == ["missed"]
    await ada.say(rooms[1], "next")
    assert bodies(timeline(await bob.sync(), rooms[1])) == ["next"]


def test_a_token_from_before_eras_were_kept_is_read_as_era_zero():
    text = PREFIX + to_text([5, {"a": 7}, {2: 9}, {}])
    fields = msgspec.structs.astuple(parse_token(text, 4))
    assert fields == (5, {"a": 7}, {2: 9}, {}, {}, [], {}, [], {}, {}, {}, {}, {}, "")
