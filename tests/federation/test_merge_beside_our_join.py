"""An event that merges our join's parent with a sibling of that parent. We have neither."""

from tests.rigs.graphs import TOPIC, Federation, Graph, Local


def test_the_room_goes_on(world):
    home = world.cairn().start()
    peer, alice = Federation(world, home).peer(), Local(home)
    room = Graph(peer)
    base = room.join(bob := peer.user("bob"))
    sibling = room.say(bob, "crossing", prev=[base], aside=True)
    parent = room.say(room.admin, "crossed", prev=[base])
    alice.join(room)
    merge = room.say(bob, "merge", prev=[parent, sibling])
    topic = room.add(room.admin, TOPIC, {"topic": "new"}, "")
    assert peer.send(room, merge, topic) == {}
    alice.awaits(room, topic)
    assert alice.sees(room, merge)
    assert alice.topic(room) == "new"
