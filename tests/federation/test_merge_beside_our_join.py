"""An event that merges our join's parent with a sibling of that parent. We have neither."""

from tests.federation.hosted import found_room, say, set_membership
from tests.federation.scenes import text


async def test_the_room_goes_on(cairn, peers, new_user):
    peer, alice = await peers.add_server(), await new_user(cairn)
    room = found_room(peers, peer)
    base = set_membership(room, peer, "bob")
    sibling = room.build(peer.signer, peer.user("bob"), "m.room.message", text("crossing"))
    parent = say(room, peer, "admin", "crossed", [base])
    await alice.join(room.id)
    merge = say(room, peer, "bob", "merge", [parent, sibling])
    topic = room.add(peer.signer, peer.user("admin"), "m.room.topic", {"topic": "new"}, "")
    assert await peers.link(peer).send([merge, topic]) == {}
    await alice.wait_for_event(room.id, topic.id, 40)
    assert await alice.call("GET", "rooms", room.id, "event", merge.id)
    assert (await alice.state(room.id))["m.room.topic", ""] == topic.id
