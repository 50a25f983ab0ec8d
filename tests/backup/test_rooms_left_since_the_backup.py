"""A restored server leaves a room that all its members have left, and no other."""

from cairn.services.history.lost_leaves import REASON
from sim.clients import Client
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.target import Target
from sim.wire.client import Response
from tests.backup.backup_rig import back_up, restored, say
from tests.move.moving_rig import in_thread, tracebacks
from tests.rigs.waiting import eventually

MEMBER = "m.room.member"


async def test_the_word_of_a_server_that_could_kick_them_is_taken(start_cairn, tmp_path):
    old, peer = start_cairn(shards=2), start_cairn(shards=2)
    ada = await Client(Target.of(old)).register("ada")
    bob = await Client(Target.of(peer)).register("bob")
    equals = {"users": {ada.user_id: 100, bob.user_id: 100}}
    rooms = [await bob.create_room(room_version="11") for _ in range(2)]
    rooms.append(await bob.create_room(room_version="11", power_level_content_override=equals))
    public, private, of_equals = rooms
    for room_id in rooms:
        (await ada.request("POST", f"/join/{room_id}?via={peer.server_name}", {})).ok()
    await back_up(old, tmp_path / "backups")

    async def membership(room_id):
        return (await bob.call("GET", "rooms", room_id, "state", MEMBER, ada.user_id))["membership"]

    async def have_left():
        return {await membership(each) for each in (public, private, of_equals)} == {"leave"}

    for room_id in public, private, of_equals:
        await ada.call("POST", "rooms", room_id, "leave", body={})
    await eventually(have_left)
    await in_thread(old.stop)
    ada.close()
    rule = {"join_rule": "invite"}
    await bob.call("PUT", "rooms", private, "state", "m.room.join_rules", "", body=rule)

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:

        async def joined():
            return set((await ada.call("GET", "joined_rooms"))["joined_rooms"])

        async def has_followed():
            return (await joined()).isdisjoint((public, private))

        await eventually(has_followed, 60)
        # A send is held until its room's peers have been heard.
        await say(ada, of_equals, "still here")
        assert await joined() == {of_equals}
        leave = await ada.call("GET", "rooms", public, "state", MEMBER, ada.user_id)
        assert leave["reason"] == REASON

        (await ada.request("POST", f"/join/{public}?via={peer.server_name}", {})).ok()
        await bob.wait_for_event(public, await say(ada, public, "back"))
        assert not tracebacks(new)


async def test_an_acl_is_not_taken_for_a_leave(start_cairn, tmp_path):
    async def shut_out(_):
        return Response(403, b'{"errcode": "M_FORBIDDEN"}')

    old = start_cairn(shards=2)
    ada = await Client(Target.of(old)).register("ada")
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        host = await peers.add_server()
        room = hosting.found(Room, host.signer, host.user("bob"), 11, {})
        peers.commons.rooms[room.id] = room
        (await ada.request("POST", f"/join/{room.id}?via={host.name}", {})).ok()
        await back_up(old, tmp_path / "backups")
        await in_thread(old.stop)
        ada.close()
        peers._listeners[host.name].handler = shut_out
        async with restored(old, tmp_path / "backups", tmp_path / "new"):
            await say(ada, room.id, "still here")
            assert (await ada.call("GET", "joined_rooms"))["joined_rooms"] == [room.id]
