"""After a user leaves and joins again, the next sync repeats events that the device already has."""

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, section, timeline


@known_bug("sync-across-leave")
def test_rejoin_repeats_events(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    room = alice.room()
    bob.do(room, "join")
    bob.sync()
    said = {alice.say(room, f"message {n}") for n in range(5)}
    assert said <= {e["event_id"] for e in timeline(bob.sync(), room)}
    if not CONTROL:
        bob.do(room, "leave")
        bob.do(room, "join")
    alice.say(room, "later")
    reply = bob.sync()
    again = [e for e in timeline(reply, room) if e["event_id"] in said]
    print("expected: none of the 5 messages of the last sync comes again")
    print(
        f"got: {len(again)} came again; limited is "
        f"{section(reply, 'join', room)['timeline']['limited']}"
    )
    bug_if(again)
