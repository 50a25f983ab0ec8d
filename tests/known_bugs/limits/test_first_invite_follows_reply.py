"""After a fault, a task takes 15 s for each of ten first invites. The control has three."""

from tests.actions.test_waiting_for_first_invites import owed_at_the_reply
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("first-invite-follows-reply")
async def test_a_new_room_has_its_invites_at_the_reply(monkeypatch):
    bug_if(await owed_at_the_reply(monkeypatch, 3 if CONTROL else 10))
