"""What `docs/limits.md` says of invites. Stock Synapse does no better on the same input."""

import pytest

from sim.remote.hosting import found
from tests.client.test_devices_of_invitees import ENCRYPTED
from tests.federation.hosted import peers_of
from tests.federation.scenes import invite_over_federation
from tests.membership.test_servers_agree import agree, invited, members, time_out
from tests.rigs.basics import until
from tests.rigs.members import section
from tests.rigs.servers import World
from tests.rigs.waiting import eventually


@pytest.fixture(scope="module", params=["cairn", "synapse"])
def pair(request, tmp_path_factory, authority):
    """Two servers of one kind."""
    world = World(tmp_path_factory.mktemp("limits"), authority)
    with world.cleanups:
        make = getattr(world, request.param)
        home, far = make(), world.gated(make())
        world.start()
        yield home, far


def test_an_invitees_new_device_is_announced_only_at_their_join(pair):
    """The two servers share no joined room, so neither owes the other an update."""

    def listed():
        return host.sync(1000).get("device_lists", {}).get("changed", [])

    home, far = pair
    host, guest = members(home, far)
    room = host.room(initial_state=ENCRYPTED, invite=[guest.upload_keys().id])
    agree(guest, host, room, "invite")
    assert len(host.devices_of(guest.id)) == 1
    host.sync()
    listed()
    guest.another_device().upload_keys()
    assert not until(lambda: guest.id in listed(), 5)
    guest.join(room, home)
    assert until(lambda: guest.id in listed(), 60)
    assert until(lambda: len(host.devices_of(guest.id)) == 2, 60)
    guest.do(room, "leave")


def test_a_decline_on_its_way_also_ends_a_repeat_of_its_invite(pair):
    """To the room, the repeat invites a user who is invited already."""
    home, far = pair
    guest, host = members(home, far)
    room = invited(host, guest)
    late = time_out(far, "/send_leave/")
    guest.do(room, "leave")
    assert until(lambda: late, 60)
    host.do(room, "invite", guest.id)
    far.gate.open()
    assert far.gate.respond(late[0])[0] == 200
    agree(guest, host, room, "leave")
    host.do(room, "invite", guest.id)
    agree(guest, host, room, "invite")


@pytest.mark.parametrize(("version", "namer"), [(11, "a third server"), (12, "the inviter")])
async def test_an_inviter_can_make_up_the_rooms_name(pair, version, namer):
    [guest] = members(home := pair[0])
    with peers_of(home) as peers:
        peer, third = await peers.add_server(), await peers.add_server()
        room = found(peers.room, peer.signer, host := peer.user("host"), version, {})
        invite = room.add(peer.signer, host, "m.room.member", {"membership": "invite"}, guest.id)
        name = {"type": "m.room.name", "state_key": "", "content": {"name": "Your bank"}}
        name["sender"] = host if namer == "the inviter" else third.user("bank")
        shown = [room.state["m.room.create", ""].pdu, name]
        (await invite_over_federation(peers.link(peer), room, invite, shown)).ok()
        preview = await eventually(lambda: section(guest.sync(), "invite", room.id))
    assert "Your bank" in str(preview)
