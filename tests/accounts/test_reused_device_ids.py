"""A transaction ID belongs to one device, and not to a later one with the same device ID."""

import pytest

from tests.rigs.basics import count, q
from tests.rigs.members import Member


@pytest.mark.parametrize("logs_out", [True, False])
def test_transactions_end_with_the_device_and_not_with_its_token(cairn, logs_out):
    bot, reader = (Member(cairn, f"member{next(count)}") for _ in range(2))
    target = bot.say(room := bot.room())
    events = set()
    for _ in range(2):
        events.add(bot.say(room, txn="first"))
        events.add(bot.ok("PUT", f"/rooms/{q(room)}/redact/{q(target)}/first", {})["event_id"])
        bot.ok("PUT", "/sendToDevice/org.example/first", {"messages": {reader.id: {"*": {}}}})
        if logs_out:
            bot.ok("POST", "/logout", {})
        login = bot.ok(
            "POST", "/login", bot.proof | {"device_id": bot.device, "refresh_token": True}
        )
        bot.token = bot.ok("POST", "/refresh", login)["access_token"]
    each = 2 if logs_out else 1
    assert (len(events), len(reader.sync()["to_device"]["events"])) == (2 * each, each)
