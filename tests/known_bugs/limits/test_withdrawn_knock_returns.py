"""A knock crosses another member's first join, which brings a state from before that knock."""

from tests.membership.test_servers_agree import agree, invited, members
from tests.rigs.basics import q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("knock-crosses-first-join", strict=False)
def test_a_knock_that_crossed_a_first_join_can_be_withdrawn(world):
    home, far = world.gated(world.cairn()), world.gated(world.synapse())
    world.start()
    ada, ben, bob = members(home, home, far)
    room = invited(bob, ada, ben)
    bob.put_state(room, "m.room.join_rules", {"join_rule": "knock"})
    ben.do(room, "leave")

    def knock_meanwhile(request):
        if "/send_join/" in request.path:
            far.gate.open()
            ben.ok("POST", f"/knock/{q(room)}?via={q(far.server_name)}", {})

    if not CONTROL:
        far.gate.rule = knock_meanwhile
    ada.join(room, far)
    ben.do(room, "leave")
    bob.say(room)
    bug_unless(until(lambda: bob.membership(room, ben.id) == "leave", 10))
    agree(ben, bob, room, "leave")
