"""What a server that is down was asked is not taken to be false."""

from tests.federation.hosted import peers_of
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q


async def test_its_alias_and_its_room_get_a_502(cairn):
    room = (member := newcomer(cairn)).room()
    with peers_of(cairn) as peers:
        peers.kill(peer := await peers.add_server())
        naming = f"/rooms/{q(room)}/state/m.room.canonical_alias", {"alias": f"#hall:{peer.name}"}
        summary = f"/_matrix/client/v1/room_summary/{q(f'!hall:{peer.name}')}?via={peer.name}"
        assert (member.once("PUT", *naming)[0], member.once("GET", summary)[0]) == (502, 502)
