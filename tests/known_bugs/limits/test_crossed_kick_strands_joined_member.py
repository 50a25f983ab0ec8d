"""A ban and an unban cross our only member's change of name. In the control, another stays."""

from tests.known_bugs.steps import delayed
from tests.membership.test_servers_agree import members, shown
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("crossed-kick-strands-member")
def test_a_member_whom_the_room_keeps_gets_its_messages(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ann, bob, host = members(home, home, far)
    ann.join(room := host.room(), far)
    if CONTROL:
        bob.join(room, far)
        need(until(lambda: host.membership(room, bob.id) == "join", 60), "the join")
    with delayed(home, far):
        host.do(room, "ban", ann.id)
        host.do(room, "unban", ann.id)
        renamed = {"membership": "join", "displayname": "Annie"}
        ann.put_state(room, "m.room.member", renamed, ann.id)
    need(until(lambda: host.membership(room, ann.id) == "join", 60), "her change of name")
    said = host.say(room)
    bug_unless(until(lambda: shown(ann, room) == "join" and ann.sees(room, said), 30, 1))
