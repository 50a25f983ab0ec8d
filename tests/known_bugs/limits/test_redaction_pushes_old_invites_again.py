"""A moderator redacts the topic of a room with an open invite. In the control, a message."""

from tests.known_bugs.steps import gateway_for, redact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("redaction-pushes-invites-again")
def test_the_invite_is_pushed_once(world):
    home = world.cairn()
    world.start()
    host, guest = newcomer(home), newcomer(home)
    gateway = gateway_for(world, guest)
    message = host.say(room := host.room("private_chat"))
    topic = host.put_state(room, "m.room.topic", {"topic": "typo"})
    host.do(room, "invite", guest.id)
    need(until(lambda: gateway.event_ids, 60), "the push")
    redact(host, room, message if CONTROL else topic)
    bug_if(until(lambda: gateway.event_ids[1:], 20))
