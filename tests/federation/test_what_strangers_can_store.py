"""A server that is in no room gets a small share of the disk, and takes nobody else's."""

import json
from urllib.parse import quote

import pytest

from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.room import Room
from sim.wire.client import RefusedError
from tests.federation.scenes import Scene, invite_over_federation, to_device_edu
from tests.rigs.cairn import running_cairn

ONE_SHARE = 1_000_000_000 * 0.001 / 4 / 4
"""Of the budget, for strangers, in four copies, for one of them."""


@pytest.fixture(scope="module")
def cairn(tmp_path_factory, authority):
    options = {"shards": 2, "budget": "1GB", "settings": {"shares.strangers": "0.001"}}
    with running_cairn(tmp_path_factory.mktemp("cairn"), authority, **options) as server:
        yield server


@pytest.fixture
async def stranger(cairn, peers):
    server = await peers.add_server()
    peers.link(server).patience_seconds = 0
    yield server
    cairn.run("budget", "free", server.name, "--yes")


async def invite(peers, server, client):
    room = hosting.found(Room, server.signer, sender := server.user("x"), 11, {})
    content = {"membership": "invite", "reason": "r" * 60_000}
    event = room.add(server.signer, sender, "m.room.member", content, client.user_id)
    name = {"type": "m.room.name", "state_key": "", "sender": sender}
    shown = [name | {"content": {"name": "n" * 60_000}}]
    return await invite_over_federation(peers.link(server), room, event, shown)


async def test_invites_are_small_and_counted_and_can_be_freed(cairn, peers, new_user, stranger):
    alice, taken = await new_user(cairn), 0
    while (reply := await invite(peers, stranger, alice)).status == 200:
        taken += 1
        assert taken < 100
    assert (reply.status, b"no more space" in reply.body) == (403, True)
    invites = (await alice.sync(0))["rooms"]["invite"]
    assert len(invites) == taken > 10
    assert len(json.dumps(invites)) < ONE_SHARE
    assert all("nnn" in str(each) and "rrr" in str(each) for each in invites.values())
    (await invite(peers, await peers.add_server(), await new_user(cairn))).ok()
    cairn.run("budget", "free", stranger.name, "--yes")
    assert (await alice.sync(0))["rooms"]["leave"].keys() == invites.keys()
    (await invite(peers, stranger, alice)).ok()


async def test_to_device_messages_are_refused_past_the_share(cairn, peers, new_user, stranger):
    scene = await Scene.set(alice := await new_user(cairn), peers)
    messages, link = {alice.user_id: {"*": {"x": "x" * 20_000}}}, peers.link(stranger)
    fitting = int(ONE_SHARE // 20_400)
    edus = [to_device_edu(stranger.user("x"), n, messages) for n in range(fitting + 1)]
    await link.send([], edus[:-1])
    with pytest.raises(RefusedError, match="no more space"):
        await link.send([], edus[-1:])
    # Its user is in no room, but the server is.
    friend = scene.peer.user("friend")
    await scene.link.send([], [to_device_edu(friend, n, messages) for n in range(10)])
    assert len((await alice.sync(0))["to_device"]["events"]) == fitting + 10
    await alice.sync(0)
    await link.send([], edus[-1:])


async def test_knocks_are_counted_and_refused_ones_are_not_stored(cairn, peers, new_user, stranger):
    rules = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}
    alice, link = await new_user(cairn), peers.link(stranger)
    room_id = await alice.create_room(initial_state=[rules], room_version="11")

    async def knock(number, membership="knock"):
        offer = await link.read("make_knock", room_id, stranger.user(str(number)), ver="11")
        # Three fit beside the stranger's signing keys, which count too if they are on this shard.
        content = {"membership": membership, "reason": "r" * 19_800}
        event = Event.sign(offer.ok()["event"] | {"content": content}, 11, stranger.signer)
        path = "v1/send_knock" if membership == "knock" else "v2/send_join"
        return await link.request("PUT", f"/{path}/{quote(room_id)}/{quote(event.id)}", event.pdu)

    def stored():
        return json.loads(cairn.run("verify", "--room", room_id, "--json").stdout)

    before = stored()
    assert (await knock(9, "join")).status == 403
    assert stored() == before
    assert [(await knock(n)).status for n in range(4)] == [200, 200, 200, 403]
