"""A stranger guesses at a member's password. In the control they guess at another name's."""

from tests.accounts.test_strangers_guesses import sign_in_from
from tests.moderation.moderating import newcomer
from tests.rigs.basics import SETTINGS, need, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import PASSWORD


@known_bug("guesses-delay-sign-in", strict=False)
def test_the_right_password_works_from_a_new_address(start_cairn):
    member = newcomer(server := start_cairn(settings=SETTINGS | {"limits.rate": "true"}))
    name = "nobody" if CONTROL else member.name
    need(until(lambda: sign_in_from(server, "192.0.2.66", name, "wrong") == 429), "the limit")
    got = sign_in_from(server, "192.0.2.1", member.name, PASSWORD)
    verdict(200, got, got == 200)
