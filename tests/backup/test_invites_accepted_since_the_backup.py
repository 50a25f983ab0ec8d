"""A restored room asks the servers that its backup has only invited."""

from urllib.parse import quote

from sim.clients import Client
from sim.matrix.events import Event
from sim.remote.federation import Federation
from sim.target import Target
from sim.wire.client import Response
from tests.backup.backup_rig import back_up, restored, say
from tests.move.moving_rig import in_thread, tracebacks
from tests.rigs.basics import until
from tests.rigs.members import Member
from tests.rigs.web import call


async def test_a_new_direct_chat_catches_up_before_anyone_speaks(start_cairn, tmp_path):
    old, peer = start_cairn(shards=2), start_cairn(shards=2)
    ada = await Client(Target.of(old)).register("ada")
    bob = await Client(Target.of(peer)).register("bob")
    accepted, ignored = [await ada.create_room(preset="private_chat") for _ in range(2)]
    for room_id in accepted, ignored:
        await ada.call("POST", "rooms", room_id, "invite", body={"user_id": bob.user_id})
    await back_up(old, tmp_path / "backups")
    await bob.join(accepted)
    await bob.wait_for_event(accepted, lost := await say(ada, accepted, "lost"))
    await in_thread(old.stop)
    ada.close()
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        later = await say(ada, accepted, "later")
        member = await ada.call("GET", "rooms", accepted, "state", "m.room.member", bob.user_id)
        assert member["membership"] == "join"
        await ada.call("GET", "rooms", accepted, "event", lost)
        await bob.wait_for_event(accepted, later)
        await say(ada, ignored, "anyone?")
        assert not tracebacks(new)


async def test_a_server_that_has_only_knocked_is_told_of_no_member(start_cairn, tmp_path):
    asked = []

    async def refuse(request):
        asked.append(request.path)
        return Response(403, b'{"errcode": "M_FORBIDDEN"}')

    old = start_cairn(shards=2)
    ada = await Client(Target.of(old)).register("ada")
    rule = {"type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "knock"}}
    room_id = await ada.create_room(preset="private_chat", room_version="11", initial_state=[rule])
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        stranger = await peers.add_server()
        link, room, eve = peers.link(stranger), quote(room_id), stranger.user("eve")
        offer = (await link.request("GET", f"/v1/make_knock/{room}/{quote(eve)}?ver=11")).ok()
        knock = Event.sign(offer["event"], 11, stranger.signer)
        (await link.request("PUT", f"/v1/send_knock/{room}/{quote(knock.id)}", knock.pdu)).ok()
        await back_up(old, tmp_path / "backups")
        await in_thread(old.stop)
        ada.close()
        peers._listeners[stranger.name].handler = refuse
        async with restored(old, tmp_path / "backups", tmp_path / "new"):
            await say(ada, room_id, "sent once the room has caught up")
    assert not [path for path in asked if "/make_join/" in path]


def test_an_invited_server_that_has_gone_does_not_close_registration(world):
    far = world.cairn()
    world.start()
    home = world.blank().create()
    Member(home).room("private_chat", invite=[Member(far, "bob").id])
    home.must("backup", "--to", world.backups)
    far.stop()
    (new := world.restored(home)).must("user", "reopen-registration")
    wish = {"username": "newcomer", "auth": {"type": "m.login.dummy"}}
    assert until(lambda: call(new.port, "POST", "/register", wish)[0] == 200, 25, 2)
