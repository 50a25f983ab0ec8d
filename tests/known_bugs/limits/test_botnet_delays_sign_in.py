"""A stranger guesses from a new address each time. In the control they have one."""

import itertools

from cairn.services.accounts.limits import WRONG_PASSWORD
from tests.accounts.test_guesses_are_counted_once import member_gets_through
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("botnet-delays-sign-in")
async def test_the_right_password_is_checked(tmp_path, monkeypatch):
    addresses = (f"198.51.100.{0 if CONTROL else n}" for n in itertools.count())
    bug_unless(all(await member_gets_through(tmp_path, monkeypatch, WRONG_PASSWORD, addresses)))
