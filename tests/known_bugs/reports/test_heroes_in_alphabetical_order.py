"""A room's heroes are the first five user IDs in the alphabet, not its first five members.

Eight members join a room that has no name.
"""

from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member, Sliding, section, window


@known_bug("hero-order")
def test_heroes_in_alphabetical_order(world):
    server = world.cairn().start()
    names = ["zoe", "yan", "xia", "wil", "val", "cat", "bob", "ann"]
    founder, *others = [Member(server, name) for name in (sorted(names) if CONTROL else names)]
    room = founder.room()
    for member in others:
        member.join(room)

    def short(users):
        return [user[1:4] for user in users]

    wanted = short(member.id for member in others[:5])
    plain = short(
        section(
            founder.sync(filter={"room": {"state": {"lazy_load_members": True}}}), "join", room
        )["summary"]["m.heroes"]
    )
    sliding = short(
        hero["user_id"]
        for hero in Sliding(founder, window(20, limit=10, lazy=True))()["rooms"][room]["heroes"]
    )
    verdict(
        f"the first five to join, {wanted}",
        f"{plain} in /sync, and {sliding} in sliding sync",
        plain[:5] == sliding[:5] == wanted,
    )
