"""A pusher's URL has a port that is no number. The control's is sound."""

from tests.importing.test_accounts_move_in import Gateway
from tests.known_bugs.steps import set_pusher
from tests.moderation.moderating import newcomer
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("unusable-pusher-is-taken")
def test_only_a_usable_url_is_taken(cairn, world):
    gateway = Gateway(world)
    got = set_pusher(newcomer(cairn), gateway.name + ("" if CONTROL else "x"))
    verdict(expected := 200 if CONTROL else 400, got, got == expected)
