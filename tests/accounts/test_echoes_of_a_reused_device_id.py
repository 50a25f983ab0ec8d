"""A device is deleted, and another takes its ID."""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.members import section

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


def echoes(member, room, since, event_ids):
    """The transaction IDs that each way of reading shows."""
    path, wish = f"/rooms/{q(room)}", {"timeline_limit": 5, "required_state": []}
    ways = [
        [member.ok("GET", f"{path}/event/{q(each)}") for each in event_ids],
        [member.ok("GET", f"{path}/context/{q(each)}")["event"] for each in event_ids],
        member.ok("GET", f"{path}/messages?dir=b")["chunk"],
        section(member.ok("GET", f"/sync?since={since}"), "join", room)["timeline"]["events"],
        section(member.ok("GET", "/sync"), "join", room)["timeline"]["events"],
        member.ok("POST", SLIDING, {"room_subscriptions": {room: wish}})["rooms"][room]["timeline"],
    ]
    shown = ({e["event_id"]: e["unsigned"].get("transaction_id") for e in way} for way in ways)
    return {tuple(each[event_id] for event_id in event_ids) for each in shown}


def test_each_sees_the_transaction_ids_of_only_its_own_events(cairn):
    room = (bot := newcomer(cairn)).room()
    since = bot.ok("GET", "/sync")["next_batch"]
    first = bot.say(room, txn="first")
    assert echoes(bot, room, since, [first]) == {("first",)}
    bot.ok("POST", "/logout", {})
    bot.token = bot.ok("POST", "/login", bot.proof | {"device_id": bot.device})["access_token"]
    second = bot.say(room, txn="second")
    assert echoes(bot, room, since, [first, second]) == {(None, "second")}
