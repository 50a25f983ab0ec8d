"""A creator leaves by `PUT /state` while invites are owed. In the control they use `/leave`."""

from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import SETTINGS, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("first-invites-can-be-dropped", strict=False)
def test_every_invitee_is_invited(start_cairn):
    server = start_cairn(settings=SETTINGS | {"limits.rate": "true"})
    operator, bot, owner = Operator(server), newcomer(server), newcomer(server)
    guests = [f"@guest{n}:{server.server_name}" for n in range(60)]
    for guest in guests:
        operator.ask("PUT", f"{ADMIN}/v2/users/{guest}", {})
    owner.join(room := bot.room(invite=[owner.id, *guests]))
    if CONTROL:
        bot.do(room, "leave")
    else:
        bot.put_state(room, "m.room.member", {"membership": "leave"}, bot.id)
    got = until(lambda: owner.membership(room, guests[-1]), 30)
    verdict("invite", got, got == "invite")
