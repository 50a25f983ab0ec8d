"""`cairn verify --against` reports a fault in a sound room if the peer joined after its last
cut.

Synapse joins a room after its last cut. In the control it joins before.
"""

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("misleading-commands")
def test_verify_against_false_alarm(world):
    server, synapse = world.blank().create(), world.synapse().start()
    ada, bob = Member(server, "ada"), Member(synapse, "bob")
    room = ada.room()
    if CONTROL:
        bob.join(room, server)
    last = [ada.say(room, f"message {n}") for n in range(20)][-1]
    if CONTROL:
        assert until(lambda: bob.sees(room, last), 30)
    server.must("compact", "--room", room, "--keep-newest", 5)
    if not CONTROL:
        bob.join(room, server)
    last = ada.say(room, "with both")
    assert until(lambda: bob.sees(room, last), 30)
    ours, theirs = ({e["event_id"] for e in each.state(room).values()} for each in (ada, bob))
    assert ours == theirs
    server.must("verify")
    outcome = server.attempt("verify", "--against", synapse.server_name)
    print(
        f"Both servers have the same {len(ours)} state events. Expected exit code 0, got {outcome}"
    )
    bug_if(outcome[0] != 0)
