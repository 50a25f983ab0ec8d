"""`cairn verify --against` a peer that lacks the events of a room's last cut."""

from asyncio import to_thread

from sim.clients import Client
from sim.target import Target
from tests.rigs.waiting import eventually


async def test_a_peer_that_joined_after_the_cut_is_compared_at_the_present(start_cairn):
    ours, theirs = start_cairn(shards=1), start_cairn(shards=1)
    ada, bob = [await Client(Target.of(each)).register("member") for each in (ours, theirs)]
    room_id = await ada.create_room(room_alias_name="late")
    for number in range(20):
        await ada.send(room_id, {"msgtype": "m.text", "body": str(number)})
    await to_thread(ours.run, "compact", "--room", room_id, "--keep-newest", "5", "--yes")
    await bob.join(f"#late:{ours.server_name}")
    last = await ada.send(room_id, {"msgtype": "m.text", "body": "with both"})

    async def has_arrived():
        return (await bob.request("GET", f"/rooms/{room_id}/event/{last}")).status == 200

    await eventually(has_arrived)
    report = await to_thread(ours.report, "verify", "--against", theirs.server_name)
    assert (report["ok"], report["compared"]) == (True, 1)


async def test_a_room_that_our_last_member_left_is_not_compared(start_cairn):
    ours, theirs = start_cairn(shards=1), start_cairn(shards=1)
    ada, bob = [await Client(Target.of(each)).register("member") for each in (ours, theirs)]
    for alias in "shared", "left":
        room_id = await bob.create_room(room_alias_name=alias)
        await ada.join(f"#{alias}:{theirs.server_name}")
    assert (await ada.request("POST", f"/rooms/{room_id}/leave", {})).status == 200

    async def is_alone():
        reply = await bob.request("GET", f"/rooms/{room_id}/joined_members")
        return len(reply.json()["joined"]) == 1

    await eventually(is_alone)
    report = await to_thread(ours.report, "verify", "--against", theirs.server_name)
    assert (report["ok"], report["compared"]) == (True, 1)
