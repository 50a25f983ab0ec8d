"""A Synapse refuses the repeat of a join, and takes the first request once the room allows it.

In the control the first request arrives while the room still refuses it.
"""

from tests.membership.test_servers_agree import members, refused_join, shown
from tests.rigs.basics import until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("refused-then-taken")
def test_refused_join_is_taken_later(world):
    home, far = world.cairn(), world.gated(world.synapse())
    world.start()
    ada, fay = members(home, far)
    room = fay.room()

    def set_rule(rule):
        fay.put_state(room, "m.room.join_rules", {"join_rule": rule})

    late = refused_join(far, ada, room, lambda: set_rule("invite"))
    if not CONTROL:
        set_rule("public")
    far.gate.respond(late)
    bug_unless(until(lambda: shown(ada, room) == (fay.membership(room, ada.id) or "leave"), 5))
