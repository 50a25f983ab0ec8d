"""More to-device messages wait than one reply holds. A room key is last, and a message follows."""

import pytest

from cairn.services.sync_tokens import UNBEGUN, parse_token
from tests.client.readers import bodies, timeline
from tests.client.test_sliding_sync import Connection, window
from tests.client.test_sync import shared_room

FILLERS = 150


class Classic:
    def __init__(self, member):
        self.member, self.requests = member, 0

    async def next(self, room, is_resumed=False):
        """Another spelling of the filter makes the front start from the token."""
        self.requests += is_resumed
        reply = await self.member.now("{}" + " " * self.requests)
        joined = reply.get("rooms", {}).get("join", {}).get(room, {})
        events = joined.get("state", {}).get("events", [])
        events = events + joined.get("timeline", {}).get("events", [])
        return reply.get("to_device", {}).get("events", []), events


class Sliding:
    def __init__(self, member):
        self.wanted = {"enabled": True}
        self.connection = Connection(member, lists=window(1), extensions={"to_device": self.wanted})

    async def next(self, room, is_resumed=False):
        reply = await self.connection.next()
        self.wanted["since"] = (to_device := reply["extensions"]["to_device"])["next_batch"]
        shown = reply["rooms"].get(room, {})
        return to_device["events"], shown.get("required_state", []) + shown.get("timeline", [])


@pytest.mark.parametrize(
    ("api", "is_resumed", "is_first"),
    [(Classic, False, False), (Classic, True, True), (Sliding, True, False), (Sliding, True, True)],
)
async def test_the_room_waits_for_the_key_and_loses_nothing(ada, bob, api, is_resumed, is_first):
    room, reader = await shared_room(ada, bob), api(bob)
    if not is_first:
        await reader.next(room)
    for number in range(FILLERS + 1):
        messages = {bob.user_id: {"*": {"n": number, "padding": "x" * 60_000}}}
        await ada.call("PUT", "sendToDevice", "key", str(number), body={"messages": messages})
    await ada.say(room, "needs the last")
    early, nothing = await reader.next(room)
    late, events = await reader.next(room, is_resumed)
    assert [each["content"]["n"] for each in early + late] == list(range(FILLERS + 1))
    assert (nothing, bodies(events)) == ([], ["needs the last"])
    assert any(each.get("state_key") == bob.user_id for each in events) == is_first
    assert all("event_id" in each and each["content"] for each in events)
    assert await reader.next(room) == ([], [])


async def test_a_token_goes_on_once_an_older_front_has_sent_its_rooms(ada, bob):
    """A front of 0.7.0 hands back every stream of a token, also the mark that it does not know."""
    room = await shared_room(ada, bob)
    await ada.say(room, "told")
    await bob.now()
    (token := parse_token(bob.since, 250)).streams[UNBEGUN] = 1
    bob.since = token.text()
    await ada.say(room, "new")
    assert bodies(timeline(await bob.now("{}"), room)) == ["new"]
