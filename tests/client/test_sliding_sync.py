import asyncio
import random

from tests.client.readers import SLIDING, bodies, keys

STATE = [["m.room.name", ""], ["m.room.member", "$LAZY"]]


class Connection:
    def __init__(self, member, **body):
        self.member, self.body, self.pos = member, body, None

    async def next(self, timeout=0):
        reply = await self.member.ask("POST", SLIDING, self.body, pos=self.pos, timeout=timeout)
        self.pos = reply.ok()["pos"]
        return reply.ok()


def window(last, **more):
    return {"all": {"ranges": [[0, last]], "timeline_limit": 1, "required_state": STATE, **more}}


async def test_the_window_holds_the_most_recent_rooms_and_slides(ada, bob):
    rooms = [await ada.create_room(name=str(number)) for number in range(4)]
    await bob.join(rooms[0])
    for room in rooms:
        await ada.say(room, "hello")
    connection = Connection(ada, lists=window(1))
    first = await connection.next()
    assert first["lists"] == {"all": {"count": 4}}
    assert set(first["rooms"]) == set(rooms[2:])
    newest = first["rooms"][rooms[3]]
    assert (newest["name"], newest["initial"], newest["joined_count"]) == ("3", True, 1)
    assert keys(newest["required_state"]) == {("m.room.name", ""), ("m.room.member", ada.user_id)}

    poll = asyncio.create_task(connection.next(30_000))
    await bob.say(rooms[0], "up")
    risen = (await poll)["rooms"][rooms[0]]
    assert risen["initial"]
    assert bodies(risen["timeline"]) == ["up"]
    assert risen["bump_stamp"] > newest["bump_stamp"]

    await bob.say(rooms[0], "again")
    live = (await connection.next(30_000))["rooms"][rooms[0]]
    assert "initial" not in live
    assert (bodies(live["timeline"]), live["num_live"]) == (["again"], 1)

    connection.body["lists"] = window(9)
    assert set((await connection.next(30_000))["rooms"]) == {rooms[1], rooms[2]}
    assert (await connection.next())["rooms"] == {}


async def test_ranges_that_follow_activity_agree_with_a_model(ada):
    order = [await ada.create_room() for _ in range(8)][::-1]
    connection = Connection(ada, lists=window(0, ranges=[[0, 1], [4, 5]]))
    in_view = set((await connection.next())["rooms"])
    choices = random.Random(1)
    for _ in range(30):
        spoken = choices.sample(order, choices.randint(1, 2))
        for room in spoken:
            await asyncio.sleep(0.002)
            await ada.say(room, "up")
            order.insert(0, order.pop(order.index(room)))
        rooms, now = (await connection.next())["rooms"], {*order[0:2], *order[4:6]}
        assert {room for room in rooms if "initial" in rooms[room]} == now - in_view
        assert rooms.keys() == (now - in_view) | (now & set(spoken))
        in_view = now


async def test_no_amount_of_state_bumps_a_room(ada):
    older, newer = [await ada.create_room() for _ in range(2)]
    for room in (older, newer):
        await ada.say(room, "hello")
    for number in range(40):
        await ada.set_state(older, "m.room.topic", {"topic": str(number)})
    rooms = (await Connection(ada, lists=window(1)).next())["rooms"]
    assert rooms[older]["bump_stamp"] <= rooms[newer]["bump_stamp"]


async def test_a_position_works_again_and_on_any_front(ada):
    room = await ada.create_room()
    connection = Connection(ada, lists=window(9))
    await connection.next()
    for text in "abcdef":
        await ada.say(room, text)
        pos = connection.pos
        for _ in range(2):
            ada.close()
            connection.pos = pos
            found = (await connection.next(5000))["rooms"][room]
            assert (bodies(found["timeline"]), found.get("initial")) == ([text], None)
    expired = await ada.ask("POST", SLIDING, connection.body, pos="nonsense")
    assert expired.json()["errcode"] == "M_UNKNOWN_POS"


async def test_a_subscription_widens_a_room_and_shows_no_other_users_room(ada, bob):
    room, private = await ada.create_room(topic="glaze"), await bob.create_room()
    await ada.say(room, *"abc")
    connection = Connection(ada, lists=window(9))
    await connection.next()
    wanted = {"timeline_limit": 3, "required_state": [["m.room.topic", "*"]]}
    connection.body["room_subscriptions"] = {room: wanted, private: wanted}
    rooms = (await connection.next(30_000))["rooms"]
    assert list(rooms) == [room]
    assert bodies(rooms[room]["timeline"]) == ["a", "b", "c"]
    assert ("m.room.topic", "") in keys(rooms[room]["required_state"])


async def test_a_request_that_the_client_gave_up_does_not_spoil_its_connection(ada):
    rooms = [await ada.create_room() for _ in range(3)]
    connection = Connection(ada, lists=window(0))
    await connection.next()
    abandoned = Connection(ada, lists=window(0))
    abandoned.pos = connection.pos
    poll = asyncio.create_task(abandoned.next(30_000))
    for last in (1, 2):
        connection.body["lists"] = window(last)
        assert list((await connection.next(30_000))["rooms"]) == [rooms[2 - last]]
    await ada.say(rooms[0], "hello")
    await poll
    ada.close()
    assert bodies((await connection.next())["rooms"][rooms[0]]["timeline"]) == ["hello"]


async def test_invites_joins_and_leaves(ada, bob):
    connection = Connection(bob, lists=window(9))
    await connection.next()
    room = await ada.create_room(invite=[bob.user_id])
    invited = (await connection.next(30_000))["rooms"][room]
    assert ("m.room.member", bob.user_id) in keys(invited["invite_state"])
    await bob.join(room)
    joined = (await connection.next())["rooms"][room]
    assert joined["initial"]
    assert [hero["user_id"] for hero in joined["heroes"]] == [ada.user_id]
    await bob.act(room, "leave")
    left = (await connection.next())["rooms"][room]
    assert left["timeline"][-1]["content"]["membership"] == "leave"
    assert (await Connection(bob, lists=window(9)).next())["rooms"] == {}


async def test_list_filters(ada):
    encryption = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
    space = await ada.create_room(creation_content={"type": "m.space"})
    secret, direct = await ada.create_room(initial_state=[encryption]), await ada.create_room()
    await ada.set_state(space, "m.space.child", {"via": ["example.org"]}, secret)
    await ada.call("PUT", "user", ada.user_id, "account_data", "m.direct", body={"@x:y": [direct]})
    await ada.call("PUT", "user", ada.user_id, "rooms", space, "tags", "m.favourite", body={})
    for filters, expected in (
        ({"is_encrypted": True}, {secret}),
        ({"is_dm": True}, {direct}),
        ({"not_room_types": ["m.space"]}, {secret, direct}),
        ({"tags": ["m.favourite"]}, {space}),
        ({"spaces": [space]}, {secret}),
        ({"is_invite": True}, set()),
    ):
        reply = await Connection(ada, lists=window(9, filters=filters)).next()
        assert set(reply["rooms"]) == expected, filters


async def test_extensions(ada, bob):
    room = await ada.create_room()
    on = {"enabled": True}
    rooms = Connection(
        ada,
        conn_id="rooms",
        lists=window(9),
        extensions=dict.fromkeys(("typing", "receipts", "account_data"), on),
    )
    crypto = Connection(ada, conn_id="crypto", extensions={"e2ee": on, "to_device": dict(on)})
    await rooms.next(), await crypto.next()
    await bob.join(room)
    assert (await crypto.next(30_000))["extensions"]["e2ee"]["device_lists"]["changed"] == [
        bob.user_id
    ]

    await bob.call("PUT", "sendToDevice", "test", "1", body={"messages": {ada.user_id: {"*": {}}}})
    for _ in range(2):
        inbox = (await crypto.next(30_000))["extensions"]["to_device"]
        assert [event["sender"] for event in inbox["events"]] == [bob.user_id]
    crypto.body["extensions"]["to_device"]["since"] = inbox["next_batch"]
    assert (await crypto.next(100))["extensions"]["to_device"]["events"] == []

    (event_id,) = await bob.say(room, "hello")
    await bob.act(room, "receipt", "m.read", event_id)
    await bob.call("PUT", "rooms", room, "typing", bob.user_id, body={"typing": True})
    await ada.act(room, "read_markers", **{"m.fully_read": event_id})
    extensions = (await rooms.next())["extensions"]
    assert extensions["typing"]["rooms"][room]["content"] == {"user_ids": [bob.user_id]}
    assert list(extensions["receipts"]["rooms"][room]["content"]) == [event_id]
    assert extensions["account_data"]["rooms"][room][0]["type"] == "m.fully_read"
