"""A ban of our member does not reach us, and a third server gives neither it nor a state for its
next message. The room's history is shared. In the control, that server answers.
"""

from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member

FETCHES = "/get_missing_events/", "/backfill/", "/event/", "/state"


@known_bug("unseen-ban-lets-member-read")
def test_a_banned_member_reads_no_later_message(world):
    home, founder, third = (world.gated(world.cairn()) for _ in range(3))
    world.start()
    alice, carol, admin, bob = map(Member, (home, home, founder, third), ("a", "c", "admin", "b"))
    room = admin.room()
    for member in bob, alice, carol:
        member.join(room, founder)
    hello = carol.say(room)
    need(until(lambda: admin.sees(room, hello) and bob.sees(room, hello)), "the joins")
    home.gate.rule = lambda request: 502 if request.origin == founder.server_name else None
    for server in [founder] if CONTROL else [founder, third]:
        server.gate.rule = lambda request: 404 if any(p in request.path for p in FETCHES) else None
    admin.do(room, "ban", alice.id)
    need(until(lambda: bob.membership(room, alice.id) == "ban"), "the ban")
    secret = bob.say(room)
    until(lambda: carol.sees(room, secret), 120)
    verdict(False, got := alice.sees(room, secret), not got)
