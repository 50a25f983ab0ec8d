"""A ban of a malformed ID is part of the room's state, so both servers list it."""

from tests.rigs.basics import q, until
from tests.rigs.members import Member


def test_members_are_listed_as_on_synapse(world):
    home, away = world.cairn(), world.synapse()
    world.start()
    alice, bob, odd = Member(home), Member(away, "bob"), f"@b\0b:{away.server_name}"
    alice.join(room := bob.room(), away)
    bob.do(room, "ban", odd)
    said = bob.say(room)
    assert until(lambda: alice.sees(room, said), 90)
    ours, theirs = (
        {
            e["state_key"]: e["event_id"]
            for e in each.ok("GET", f"/rooms/{q(room)}/members")["chunk"]
        }
        for each in (alice, bob)
    )
    assert odd in theirs and ours == theirs
