"""A server sends a to-device message of 1.1 MB. The control has 0.9 MB."""

from cairn.services.accounts.to_device import Edu, _well_formed_events
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("huge-to-device-is-dropped")
async def test_it_is_passed_on_for_delivery():
    content = {"key": "x" * (900_000 if CONTROL else 1_100_000)}
    edu = Edu("@bob:far.test", "x", "1", {"@ada:cairn.test": {"PHONE": content}})
    bug_unless((await _well_formed_events(edu)).get("@ada:cairn.test"))
