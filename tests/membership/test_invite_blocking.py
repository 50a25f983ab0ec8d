"""A member who blocks invites gets none, and is shown none."""

from sim.remote.hosting import found
from tests.federation.hosted import peers_of
from tests.federation.scenes import invite_over_federation
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import q
from tests.rigs.members import section
from tests.rigs.waiting import eventually

BLOCKED = 403, "M_INVITE_BLOCKED"
SLIDING_SYNC = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


def set_permission(member, **content):
    member.ok("PUT", f"/user/{q(member.id)}/account_data/m.invite_permission_config", content)


def slides(member):
    lists = {"all": {"ranges": [[0, 9]], "timeline_limit": 1, "required_state": []}}
    return set(member.ok("POST", SLIDING_SYNC, {"lists": lists}).get("rooms", ()))


def test_no_route_invites_them(cairn):
    host, guest = newcomer(cairn), newcomer(cairn)
    room = host.room()
    set_permission(guest, default_action="block")
    requests = [
        ("POST", f"/rooms/{q(room)}/invite", {"user_id": guest.id}),
        ("PUT", f"/rooms/{q(room)}/state/m.room.member/{q(guest.id)}", {"membership": "invite"}),
        ("POST", "/createRoom", {"invite": [guest.id]}),
    ]
    for request in requests:
        status, reply = host.once(*request)
        assert (status, reply["errcode"]) == BLOCKED
    assert host.ok("GET", "/joined_rooms")["joined_rooms"] == [room]
    guest.join(room)
    host.do(room, "kick", guest.id)
    for content in {}, {"default_action": "Block"}, {"default_action": ["block"]}:
        set_permission(guest, **content)
        assert [host.once(*request)[0] for request in requests] == [200] * 3


async def test_nor_does_another_server(cairn):
    set_permission(guest := newcomer(cairn), default_action="block")
    with peers_of(cairn) as peers:
        peer = await peers.add_server()
        room = found(peers.room, peer.signer, host := peer.user("host"), 11, {})
        invite = room.add(peer.signer, host, "m.room.member", {"membership": "invite"}, guest.id)
        reply = await invite_over_federation(peers.link(peer), room, invite, [])
        assert (reply.status, reply.json()["errcode"]) == BLOCKED


async def test_earlier_invites_are_hidden_until_the_block_ends(cairn):
    host, guest = newcomer(cairn), newcomer(cairn)
    room = host.room(invite=[guest.id])
    set_permission(guest, default_action="block")
    assert not section(guest.sync(), "invite", room) and not slides(guest)
    set_permission(guest)
    await eventually(lambda: section(guest.sync(), "invite", room))
    assert slides(guest) == {room}


def test_a_server_notice_gets_through(cairn):
    set_permission(guest := newcomer(cairn), default_action="block")
    notice = {"user_id": guest.id, "content": {"msgtype": "m.text", "body": "Down at noon"}}
    assert Operator(cairn).ask("POST", f"{ADMIN}/v1/send_server_notice", notice)
    assert len(guest.sync()["rooms"]["invite"]) == 1


def test_clients_are_told_that_they_can_block(cairn):
    versions = newcomer(cairn).ok("GET", "/_matrix/client/versions")
    assert versions["unstable_features"]["org.matrix.msc4380.stable"]
