"""matrix-js-sdk with sliding sync in place of `/sync`."""

from sim.target import Target
from tests.client.readers import Member
from tests.real_clients.conversation import Conversation
from tests.real_clients.people import PASSWORD, register


async def test_the_room_list_follows_activity(cairn, sign_in):
    member = await Member(Target.of(cairn)).register("lister", PASSWORD)
    names = [f"Room {number}" for number in range(9)]
    rooms = [await member.create_room(name=name) for name in names]
    phone = await sign_in("js", cairn.client_url, "lister", 3)
    assert await phone.await_rooms(names[-3:]) == [names[-3:], 9]

    await member.say(rooms[0], "back to the top")
    assert await phone.await_rooms(names[:1]) == [names[:1] + names[-3:], 9]
    await phone.set_window(20)
    assert await phone.await_rooms(names) == [names, 9]

    await member.call("PUT", "user", member.user_id, "account_data", "a.b", body={"c": 1})
    assert await phone.await_account_data("a.b") == {"c": 1}
    member.close()


async def test_an_encrypted_room_works_over_sliding_sync(cairn, sign_in):
    slider, _ = [await register(cairn, name) for name in ("slider", "poller")]
    phone = await sign_in("js", cairn.client_url, "slider", 10)
    desk = await sign_in("js", cairn.client_url, "poller")
    room_id = await desk.create_encrypted_room("Pair", [slider])
    await phone.accept_invitation(room_id)
    await phone.open_room(room_id)
    talk = Conversation(room_id, [phone, desk])
    await talk.go_round("at the start")
    laptop = await sign_in("nio", cairn.client_url, "poller")
    talk.devices.append(laptop)
    await talk.go_round("with a new device")

    await laptop.client.room_typing(room_id)
    await phone.await_typing(room_id, laptop.address[0])
    last = await phone.say(room_id, "read this")
    await laptop.client.room_read_markers(room_id, last, last)
    await phone.await_receipt(room_id, laptop.address[0], last)
