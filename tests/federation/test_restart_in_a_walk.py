"""A gap's last event is sent to us late, and we die halfway through fetching its ancestors.
The messages of a member who left in the gap are shown all the same."""

import threading

from tests.rigs.basics import later, need, until
from tests.rigs.graphs import MEMBER, Federation, Graph, Local


def test_a_leavers_messages_outlast_a_crash_in_a_walk(world):
    home = world.cairn().start()
    peers, alice = Federation(world, home), Local(home)
    peer, slow = peers.peer(), peers.peer()
    room = Graph(peer)
    room.join(user := peer.user("user"))
    room.join(late := slow.user("late"))
    alice.join(room)
    said = [room.say(user, f"message {n}") for n in range(3)]
    leave = room.add(user, MEMBER, {"membership": "leave"}, user)
    link = room.say(late, "from a slow server")
    room.withheld = {*said, leave, link}
    peer.send(room, child := room.say(room.admin, "across the gap"))
    alice.awaits(room, child)

    halfway, released = threading.Event(), threading.Event()
    world.cleanups.callback(released.set)

    def answer_slowly(path, query, body, answer=slow.answer):
        if said[1] in body.get("latest_events", ()) or said[0] in path:
            halfway.set()
            released.wait()
        return answer(path, query, body)

    room.withheld, slow.answer = {said[0]}, answer_slowly
    later(slow.send, room, link)
    need(halfway.wait(30), "half of the walk")
    home.power_off()
    room.withheld = set()
    released.set()
    home.start()
    slow.send(room, link)
    alice.awaits(room, link)

    def shown():
        return sum(event["event_id"] in said for event in alice.history(room))

    assert until(lambda: shown() == len(said), 60)
