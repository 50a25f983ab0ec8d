"""Our member answers a late message whose parent is compacted, and may send no dummy event."""

from tests.rigs.basics import need, until
from tests.rigs.members import Member


def test_synapse_gets_the_answer(world):
    home, away, synapse = map(world.gated, (world.cairn(), world.cairn(), world.synapse()))
    world.start()
    alice, bob, sam = Member(home), Member(away, "bob"), Member(synapse, "sam")
    levels = {"users": {alice.id: 100}, "events": {"org.matrix.dummy_event": 101}}
    bob.join(room := alice.room(power_level_content_override=levels), home)
    old = bob.say(room)
    need(until(lambda: alice.sees(room, old)), "delivery")
    home.gate.rule = lambda sent: 502 if sent.is_send and sent.origin == away.server_name else None
    late = bob.say(room)
    for _ in range(10):
        alice.say(room)
    synapse.gate.rule = home.gate.rule
    sam.join(room, home)

    def is_compacted():
        newest = alice.say(room)
        need(until(lambda: sam.sees(room, newest) and bob.sees(room, newest)), "delivery")
        home.must("compact", "--room", room, "--keep-newest", 1)
        return not alice.sees(room, old)

    need(until(is_compacted, 90, 2), "the cut")
    home.gate.open()
    need(until(lambda: alice.sees(room, late), 120), "the late message")
    answer = alice.say(room)
    assert until(lambda: sam.sees(room, answer), 60)
