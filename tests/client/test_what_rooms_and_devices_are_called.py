"""Heroes, the directory, spaces and the list of devices."""

import json

from cairn.rooms.actions import summaries
from tests.client.readers import section
from tests.client.test_sliding_sync import Connection, window
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive


async def test_heroes_are_the_first_to_come(ada, cairn, enrol):
    room = await ada.create_room(preset="public_chat")
    others = [await enrol(cairn, name) for name in ("z", "y", "x", "w", "v", "u", "t", "s")]
    invited = others[1]
    for member in others:
        await (ada.invite(room, member.user_id) if member is invited else member.join(room))
    connection = Connection(ada, lists=window(0))

    async def check():
        first = [member.user_id for member in others[:5]]
        assert section(await ada.now(), room)["summary"]["m.heroes"] == first
        heroes = (await connection.next())["rooms"][room]["heroes"]
        assert [hero["user_id"] for hero in heroes] == first

    await check()
    await others.pop(0).act(room, "leave")
    await check()


async def test_a_device_with_no_name_has_an_empty_one(ada):
    (device,) = (await ada.call("GET", "devices"))["devices"]
    assert device["display_name"] == ""


async def test_the_directory_has_no_fields_of_the_hierarchy(ada):
    encrypted = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
    await ada.create_room(name=ada.user_id, visibility="public", initial_state=[encrypted])
    search = {"filter": {"generic_search_term": ada.user_id}}
    (listed,) = (await ada.call("POST", "publicRooms", body=search))["chunk"]
    assert listed.keys().isdisjoint({"room_version", "encryption"})


async def test_a_space_may_hold_an_integer_past_64_bits(tmp_path, monkeypatch):
    content = {"via": ["cairn.test"], "n": 2**70}

    def link(shard):
        room = new_room(shard, "5")
        receive(room, Branch(room).event(ADA, summaries.SPACE_CHILD, content, "!b:cairn.test"))
        return room.room_id

    monkeypatch.setattr(summaries, "state_text", lambda *_: "m.space")
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, link)
        summary = await summaries.read_summary(local.cluster, room_id, ADA, with_children=True)
    assert [json.loads(bytes(link))["content"] for link in summary.children_state] == [content]
