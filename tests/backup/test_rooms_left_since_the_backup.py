"""A peer's refusals take no member out of a restored room, but members and operator are told."""

import pytest

from sim.clients import Client
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.target import Target
from sim.wire.client import Response
from tests.backup.backup_rig import back_up, notices_to, restored, say
from tests.backup.test_names_that_a_restore_lost import let_in
from tests.federation.scenes import text
from tests.move.moving_rig import in_thread, tracebacks
from tests.rigs.waiting import eventually

MEMBER = "m.room.member"


async def test_a_member_who_joined_since_keeps_a_room_that_the_others_left(start_cairn, tmp_path):
    old, peer = start_cairn(shards=2), start_cairn(shards=2)
    ada, zoe = [await Client(Target.of(old)).register(name) for name in ("ada", "zoe")]
    bob = await Client(Target.of(peer)).register("bob")
    room_id = await bob.create_room(preset="private_chat", room_version="11")

    async def ada_has_left():
        member = await bob.call("GET", "rooms", room_id, "state", MEMBER, ada.user_id)
        return member["membership"] == "leave"

    await let_in(bob, room_id, ada)
    await back_up(old, tmp_path / "backups")
    await let_in(bob, room_id, zoe)
    await ada.call("POST", "rooms", room_id, "leave", body={})
    await eventually(ada_has_left)
    await in_thread(old.stop)
    ada.close()
    zoe.close()
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        # Registration waits until every room's peers have been heard.
        await Client(Target.of(new)).register("newcomer")
        await zoe.wait_for_event(room_id, await say(bob, room_id, "are you there?"))
        assert not tracebacks(new)


@pytest.mark.parametrize("cause", ["an ACL", "the peer has left"])
async def test_a_refusal_is_not_taken_for_a_leave(start_cairn, tmp_path, cause):
    async def refuse(request):
        if cause == "the peer has left" and "/make_join/" in request.path:
            # Synapse checks the version before it checks that it is in the room.
            if request.path.endswith("?ver=none"):
                return Response(400, b'{"errcode": "M_INCOMPATIBLE_ROOM_VERSION"}')
            return Response(404, b'{"errcode": "M_NOT_FOUND"}')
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
        peers._listeners[host.name].handler = refuse
        async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
            await say(ada, room.id, "still here")
            assert (await ada.call("GET", "joined_rooms"))["joined_rooms"] == [room.id]
            (notice,) = await eventually(lambda: notices_to(ada))
            assert f"still in the room {room.id}" in notice
            status = await in_thread(new.status)
            assert room.id in str(status["warnings"])

            if cause == "an ACL":
                peers._listeners[host.name].handler = host.answer
                hello = room.add(host.signer, host.user("bob"), "m.room.message", text("hello"))
                await peers.link(host).send([hello])
                await ada.wait_for_event(room.id, hello.id)
            else:
                await ada.call("POST", "rooms", room.id, "leave", body={})
            assert room.id not in str((await in_thread(new.status))["warnings"])
