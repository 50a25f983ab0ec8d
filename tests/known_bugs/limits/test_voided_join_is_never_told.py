"""Ann joins through a third server just as the admin makes the room private.
In the control, she joins first.
"""

from tests.known_bugs.steps import delayed
from tests.membership.test_servers_agree import shown
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member


@known_bug("voided-join-stands")
def test_both_servers_agree_whether_she_is_in(world):
    home, far, third = servers = [world.gated(world.cairn()) for _ in range(3)]
    world.start()
    ann, admin, bob = Member(home, "ann"), Member(far, "admin"), Member(third, "bob")
    bob.join(room := admin.room(version="12"), far)
    if CONTROL:
        ann.join(room, third)
        need(until(lambda: admin.membership(room, ann.id) == "join", 60), "the join")
    with delayed(*servers):
        admin.say(room)
        rule = admin.put_state(room, "m.room.join_rules", {"join_rule": "invite"})
        ann.join(room, third)
    need(until(lambda: bob.sees(room, rule), 60), "the rule")

    def they_agree():
        return (shown(ann, room) == "join") == (admin.membership(room, ann.id) == "join")

    bug_unless(until(they_agree, 15, 1))
