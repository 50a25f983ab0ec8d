"""A server that was written off is sent all that it missed, so that no later cut can take it."""

from tests.rigs.basics import until
from tests.rigs.graphs import Federation, Graph, Local


def has_logged(home, text):
    logs = home.data.glob("nodes/*/process-logs/node.jsonl")
    return any(text in log.read_bytes() for log in logs)


def has_written_off(home):
    return has_logged(home, b"is written off")


def test_every_page_is_sent_on_its_return(world):
    home = world.cairn(settings={"federation.patience": "2s"}).start()
    peer, alice = Federation(world, home).peer(), Local(home)
    alice.join(room := Graph(peer))
    alice.say(room, "before")
    peer.is_down = True
    sent = [alice.post(room, f"message {number}") for number in range(70)]
    assert until(lambda: has_written_off(home), 90)
    peer.is_down = False
    assert until(lambda: peer.transaction() and sent[-1] in room.events, 90)
    assert until(lambda: all(each in room.events for each in sent))  # It pulls nothing.
