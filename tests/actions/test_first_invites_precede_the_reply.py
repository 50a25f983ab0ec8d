"""A room is made with more invites than the rate limit allows at once."""

from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import SETTINGS


def test_every_invitee_is_invited(start_cairn):
    server = start_cairn(settings=SETTINGS | {"limits.rate": "true"})
    operator, owner = Operator(server), newcomer(server)
    guests = [f"@guest{n}:{server.server_name}" for n in range(60)]
    for guest in guests:
        operator.ask("PUT", f"{ADMIN}/v2/users/{guest}", {})
    for is_leaving in True, False:
        bot = newcomer(server)
        owner.join(room := bot.room(invite=[*guests, owner.id]))
        assert {owner.membership(room, guest) for guest in guests} == {"invite"}
        status, refusal = bot.once("POST", "/createRoom", {"invite": guests})
        assert (status, refusal["errcode"]) == (429, "M_LIMIT_EXCEEDED")
        if is_leaving:
            bot.put_state(room, "m.room.member", {"membership": "leave"}, bot.id)
        else:
            bot.put_state(room, "m.room.power_levels", {"users": {owner.id: 100}, "invite": 50})
        assert {owner.membership(room, guest) for guest in guests} == {"invite"}
