"""A server sends a to-device message that is nested 200 deep. In the control, 100."""

from cairn.services.accounts.to_device import Edu, _well_formed_events
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("deep-to-device-is-dropped")
async def test_it_is_passed_on_for_delivery():
    content = {}
    for _ in range(100 if CONTROL else 200):
        content = {"a": content}
    edu = Edu("@bob:far.test", "x", "1", {"@ada:cairn.test": {"PHONE": content}})
    bug_unless((await _well_formed_events(edu, takes_large=True)).get("@ada:cairn.test"))
