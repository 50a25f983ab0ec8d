"""A member's account is locked, and another writes to them. In the control, they sign out."""

from tests.known_bugs.steps import gateway_for
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("locked-member-is-pushed")
def test_their_device_is_pushed_nothing(world):
    home = world.cairn()
    world.start()
    writer, reader = newcomer(home), newcomer(home)
    reader.join(room := writer.room())
    gateway = gateway_for(world, reader)
    need(until(lambda: writer.say(room) and gateway.event_ids, 60, 1), "the first push")
    if CONTROL:
        reader.ok("POST", "/logout", {})
    else:
        Operator(home).ok("PUT", f"{ADMIN}/v2/users/{q(reader.id)}", {"locked": True})
    secret = writer.say(room)
    bug_if(until(lambda: secret in gateway.event_ids, 20))
