"""A device is deleted, and another takes its ID. In the control the new one has another ID."""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("old-transaction-id-is-echoed")
def test_a_deleted_devices_event_is_not_shown_as_the_new_ones(cairn):
    bot = newcomer(cairn)
    said = bot.say(room := bot.room(), txn="first")
    bot.ok("POST", "/logout", {})
    device = {"device_id": "OTHER" if CONTROL else bot.device}
    bot.token = bot.ok("POST", "/login", bot.proof | device)["access_token"]
    got = bot.ok("GET", f"/rooms/{q(room)}/event/{q(said)}")["unsigned"].get("transaction_id")
    verdict(None, got, got is None)
